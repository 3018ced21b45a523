# Lifted sums: two operations a term, and no floor

They replace [quick checks](quick-checks.md), and the compensated sums of checks. [The manual](../../docs/accuracy.md#small-terms) has the argument.
