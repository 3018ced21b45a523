# C13d. Files dated in the future were never collected

Found by the review of `6b9627d`, independently of the code.

## How it showed
After a clock was set back, a deleted job's files stayed until it had caught up.

## Cause
`age_of` took such a file for one of age 0, each time that it was asked, and the collector waits until a file is 2 s old.

## Fix
Such a file is dated now when it is first seen, and ages from there. That can only make it look younger than it is, so nothing goes early.

## Test
`Blobs.OneThatIsDatedInTheFutureAgesFromNow`.

## Cost
None.

Checked independently of the code: the case that showed it passes.
