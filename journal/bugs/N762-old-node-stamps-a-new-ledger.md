# N762. One node of an earlier release gave a new ledger its format, and all voters exited

Found by a tester.

## How it showed

A new cluster was started while one host, no first voter, still ran format 4. In three tries of four that node stayed up, and all five voters exited with code 2, saying that their cluster was founded by format 4.

## Cause

The first node to arrive wrote `ledger/format`. A node of format 4 does not wait for a stamp, so it reached the founders' members before their own nodes did.

## Fix

The key is final only with the first roster (`ledger/format_key.h`). Until then no node gives up because of it. The membership manager overwrites a foreign one, ends the strangers' leases and deletes their records,
and writes the roster once none has appeared for 10 s. A stranger then checks the key again, and exits with code 2.

## Test

`Registration.ANodeOfAnotherFormatThatReachesANewLedgerFirstIsOverruled`, and `TheFormatOfALedgerThatHasARosterIsFinal`.

## Cost

One more read at a founding. If a stranger came first, the cluster starts some 10 s later.
