# W16. Turning a real form's environments back rounded outside the check

Found by the review of `6b9627d`, independently of the code.

## How it showed

A ket with a further index of its own, whose terms were 1e30 x, t and -1e30 x, got an environment of zeros with an estimate of 0.

## Cause

The sums of the chain rule run over the given tensors, which no check perturbs. So every run lost the same terms.

## Fix

Each of those sums carries a running bound on its rounding, and the largest is added to every verdict. A check's entries are moved by a fraction of their last place before they are
turned back, and an underflow in bringing them to one exponent is noted and covered like any other.

## Test

`test_a_cancellation_in_turning_environments_back_is_right_or_raises`, which failed before, and `Verdict.RunsThatAgreeDoNotExcuseARoundingThatTheyShare`.

## Cost

Such a network raises `Inexact`; `whole_tensors=True` gives its environments. Turning back holds 16 more bytes for each entry of one site.
