# N993. A valid job was refused, since its planner was said to have crashed

**Open, and its cause is not known.** In `bench/run night --small --seed 97011`, on a Zen 3 whose host was busy, `compact-07` was refused 0.5 s after its submission, and before any kill:
"node n375 crashed while it planned this very submission". The other 39 jobs were right. The node's log was not kept, so it is not certain that it crashed.

`harrow plan` planned that network 24 times without a fault, for several numbers of cores, on an Ice Lake. That does not use a node's confinement of planning.
The [fusing of diagonal gates](../decisions/fusing-diagonals.md) and the [count of passes](../decisions/fewer-passes.md) were new, and no sanitizer has run on them. Try that first, and repeat the night with its logs kept.
