# Passes in sectors, against their roofline

**The problem.** Passes in sectors ran at about 10 GFlop/s a core, where dense ones reach 40 to 50. Since large real norms [use the mirror](mirror-for-speed.md), they matter to three nights.
