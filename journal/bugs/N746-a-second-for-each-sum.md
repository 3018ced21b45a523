# N746. One silent holder cost a second for each sum that was added up

Found by a tester.

## How it showed

A job of 1,024 ranges stood still for 121 s at its end, instead of 24 s, after a node that kept its lease was cut off from the others. It was `running`, with no gang and no reason. On an overloaded host jobs of 128 sums stood for over 70 s with no such node, as one did in N740.

## Cause

The node that adds up the sums fetches them one by one. For each it asked the ledger twice, and tried the holders in a new random order, waiting a second before it turned to the next.

## Fix

It goes to the holders that the sum was committed with, looks each node up once, and asks the ledger again only if a fetch fails. It asks first the holder that was quickest when it was last asked first, so a slow one costs time once.

## Test

`Restoring.NeitherASilentHolderNorTheLedgerIsAskedForEachSum` and `ASumThatHasMovedSinceItWasCommittedIsFound`.

## Cost

One more lookup before sums are declared out of reach. Adding up still shows in a status only as a running job with all its steps done.
