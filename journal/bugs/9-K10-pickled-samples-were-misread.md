# K10. Pickled samples of format 8 were misread

Found by an independent test of the clients.

## How it showed

`results[i]` of a `Results` that format 7 or 8 had pickled gave the first environment in place of the value, or raised `ValueError`.
Pickles of every public class from every release then showed that format 6's `Network` and `Plan` raised `AttributeError`.

## Cause

A pickle keeps the records with their own fields. Format 9 made a field of an unused byte, and read the fields by position. The one test of old pickles asked such an object only which samples were inexact.

## Fix

Loaded records are viewed with today's fields; the bytes never differed. The other two classes get the fields that they lack.

## Test

`tests/test_old_pickles.py`. For each release from format 6 to 9 it has a pickle of each class, with all that this release read from it. `tests/releases/record_pickles.py` makes those of the next.

## Cost

None.
