# N124. An entry check that ran out of time counted as clean

Found by a developer, while fixing or checking other bugs.

## How it showed

It was found by reading. A damaged entry late in a ledger that took over 20 s to read was missed, so three copies of a damaged member could outvote two sound ones, as in [N21](N21-unread-entries.md).

## Cause

The check stopped after 20 s, and reported no damage.

## Fix

It reads to the end. Each page may take 20 s, so that one slow page does not make it begin again.

## Test

`EtcdTest.ADamagedEntryIsFoundHoweverLongItTakesToReach`.

## Cost

While members differ, no voter is replaced until each content has been read. For hundreds of thousands of jobs that may take an hour or more; it was not measured.
