# N1001. A probed job took quadratic time in a long sliced index

The accuracy trials stood still for five minutes in `absorbed terms`, with 86% of the time in `Gauges::of`. Each load of a leaf made a table of the gauge's factors for all values of its indices,
also where a slice needed one of 65,536.

An axis that is longer than what is loaded now gets no table, and its factors are computed as they are used. The bits are the same.
