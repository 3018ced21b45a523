# F4. `harrow.jax.contract` summed the indices that `harrow.contract` keeps

With `["ij", "jk"]` and no output it gave 54 for a matrix. It read `output=None` as `()`, which its docstring said, but no user of `contract` would expect.
A second instance: with arrays and a cotengra tree, it ignored the tree's output.

Both now go through `Structure` and `output_from_tree`, as in `contract`, and a tree may supply the inputs too. A program that relied on the sum passes `output=()`.
