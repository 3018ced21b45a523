# Shortcuts: their premises, and why they are stable

## The mirror

Let M exchange kets and bras and conjugate. A phase absorbs whole sites, so it commutes with M, and it does not touch the cut's legs.
Let E be the roundings that it makes. For a state that the cut leaves out, the next phase gets what the plain contraction would have computed with the roundings ME.
For a state that is its own image, the mean gives what it would have computed with (E + ME) / 2. So a mirrored run *is* a plain run whose roundings are Hermitian, and no larger.
