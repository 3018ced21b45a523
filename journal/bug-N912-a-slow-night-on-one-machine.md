# N912. On one machine the small night took several times as long (open)

Found by timing the fixes.

## How it showed

Of three nights at `39707e5`, one took 207 s and two had not ended after 280 s. `6b9627d` took 74 and 78 s there, and once had not ended either. The processors were busy throughout. On another machine four nights with the same seed took 70 to 91 s. See [the figures](what-the-fixes-cost.md).

The timing was repeated with `417d3d6`. None of its three nights had ended after 150 s, with 34, 35 and 34 of 40 jobs done, all rightly. `6b9627d` took 67 and 70 s, and once, on a busy host, had not ended. So on that machine the fixes have slowed the night.

## Cause

Not found. The slow runs left no logs. The one that ended had all its answers right, and an ordinary median turnaround, so a few jobs were slow. One guess, untried: that machine had more free disk, and the quick runs saved no checkpoint.

## Why it is open

It did not repeat where it could be examined, so no test shows it. One of the fixes since `fd5b193` is the likely cause.
