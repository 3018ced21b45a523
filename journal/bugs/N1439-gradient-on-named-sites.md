# N1439. A gradient on shuffled sites took for ever unless they were Python integers

Found by an independent test of [B5](B5-numbered-sites.md), with numpy's integers and with strings.

## Cause

Only `int` counted as a number. All other sites had one place, so the gradient's thread ran through its terms in the order given, to and fro across the state.

## Fix

numpy's integers are numbers, and sites without numbers are numbered along a sweep of their graph.

## Test

`test_the_gradient_of_a_shuffled_strip_is_narrow_whatever_names_its_sites`.

## Cost

`sample` draws in another order on sites that numpy's integers name, so a seed gives other samples there.
