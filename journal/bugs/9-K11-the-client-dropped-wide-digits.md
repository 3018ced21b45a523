# K11. The client dropped or misread wide digits

Found by independent tests of the clients and of accuracy.

| how it showed | cause | fix |
|---|---|---|
| `amplitudes` of a state claimed 8e-28, and was 2e-17 off. | It added the factors of quimb's exponent without noting the exponent, so their rounding was not undone. | One function does both. |
| `amplitudes` of a circuit had only doubles. | Sorting the bitstrings dropped the low parts. | They are sorted too. `.real`, `.imag`, `.conj()` and `-` keep them as well. |
| A batch on eight tensors had only doubles. | It ran as samples, which have no low parts. | It no longer does if they are asked for. |
| Beside a problem of 1e40, `floor(2.75)` was 3. | The low parts had one error, that of the largest problem. | Each problem has its own. |
| Equal norms compared unequal, and so did a result and its exact value. | The low parts decided only where the doubles tied. | They decide wherever the doubles differ by less than their error, in both parts. |
| `as_fraction()`, `round` and f-strings dropped the 5j of 1e20 + 5j. | An imaginary part below 1e-10 of the whole counted as noise. | It counts if it is beyond the error. `round` still ignores one below half a unit, as rounded phases leave in a count. |
| A job that went wide by itself exceeded its estimate from an exponent of 3,000. | Each factor of 1e300 was rounded the same way. | The last factor makes up for the others, so the product is rounded once. That helps doubles and saved files too. |

## Problems that are far apart

Low parts share one exponent, so problems more than about 1e290 apart cannot all have them. `contract` then gives each its own exponent by a second job, in doubles and with an estimate that says so; a tolerance below 1e-15 raises.
`submit` has no second job. Never running it as samples would have brought alarms to scans of thousands of tensors, so it does if the problems may be 2^600 apart. A wrong guess gives an alarm or fewer digits, and never a wrong estimate.
Low parts in the records of samples would cure this, but clients of format 9 would misread those.

## What the first fix broke

An independent test of it found three regressions.

**Exact small entries equalled 0 and each other.** For C(120, k) as one wide tensor, `g[1] == 0` and `g[1] == 120` were both true, since every difference within the error of the largest entry counted as none. Doubles were right.
Now two numbers are equal only if they also agree in as many digits as the largest entry has, or as a double has.

**A zero that passed by its `atol` gave its error to the other problems.** Beside one whose terms were 3e29, `2.75 > 0` was false, and `floor(2.75)` was 3. A job states only the worst error of such problems, and not which they are; as samples, each had had its own.
The rule above cures the comparisons. And `floor` and `ceil` no longer move to the nearest whole number for an error of half a unit or more, within which every number has one.
The estimates of the others stayed too large until [the job listed those problems](9-K14-floor-beside-a-large-number.md).
Running every batch with an `atol` as samples again would take half the digits from all of them, whereas this needs a zero whose terms are some 1e15 times another problem.

**`submit` of a normalised scan raised for underflow.** The guess of the span used the sums of the tensors, which were all 1. Now it compares the problems entry by entry, which bounds the ratio of their terms.
That errs towards samples, and so towards 16 digits: for random tensors from roughly 150 on. A tolerance that samples cannot meet therefore never goes that way.

## Test

`tests/test_wide_digits.py`.

## Cost

A double for each problem of a wide batch. An exponent beyond 300 takes about 0.1 ms more, and has another last factor, so a key from format 9 no longer matches such a network.

## Found by a later independent test, and open

It is as in format 9, and has an expected failure. `submit` of two counts near 5e19 on 300 tensors drops the low parts, where `contract` is exact. By reading, the bound on a scan's span charges each tensor for its zeros.
