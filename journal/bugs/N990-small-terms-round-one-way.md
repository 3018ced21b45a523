# N990. Small terms rounded one way, and the probe passed the answer

Found independently of the code, on a real network of 1.3e10 flops that was tuned to it, under default settings. In 11 of 24 runs the error was 1.7e-10 or 4.3e-10, with an estimate of 2e-11 to 9e-11.
Unchecked, the same network was right to 2e-14.

## Cause

A probe sees only errors that are independent from entry to entry, and the gauge is there to make them so. It changes each index's factor by up to 1/64.
A probed answer summed plainly unless its terms spanned 2^42. So a term could be 11 last places of its sum, which the gauge changed by a third of one. It rounded much the same way in all 2^24 entries.
Nothing in that is special to real numbers.

## Fix

Checks and probed answers now take care from a span of 2^36. A term that is added plainly then has at least 2^7 last places, and each of its indices moves it by several.

The first network is now right to 1e-14. Of 56 with terms of 1 to 16,000 last places, most of them near the new limit, none had an error above its estimate. The closest had a ninth of it, at 800 last places, which is still 50 times the usual error.
`test_terms_of_a_few_last_places_do_not_round_one_way_in_a_probed_answer` has the case.

| option, only reasoned about | why not |
|---|---|
| A span of 2^32 | About 8% of the panels of a product of Gaussian matrices would take care, against under 1%. |
| A gauge of 1/8 | It should gain as much as three bits of span, for no time. But it changes the sizes from which the probe's floor is set, and so needs all the accuracy trials again. It is the next thing to try. |

The cost in time was not measured by itself.
