"""Networks of symmray's abelian and fermionic arrays (docs/symmetry.md).

They are turned into plain arrays with exact zeros, and the fermions' signs into factors of -1, so
nothing is rounded. symmray itself is never imported.
"""
