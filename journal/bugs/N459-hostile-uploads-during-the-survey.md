# N459. Two tests of hostile uploads got 429 and not 400 on an overloaded host

Found by a developer.

## How it showed

At a load of over 200, the first two requests to a new cluster were told that the node "cannot spare 20 MiB to plan in". It had no job.

## Cause

Read from the code: `harrow up` waits only 10 s for the survey of rates, and a node lends all its gang's memory to that. 429 is the documented answer then, and the tests took it for a final one.

## Fix

Their cluster is handed to them only once the survey is over. The tests themselves are as they were.

At first they asked again after any such 429. Checked independently of the code: that was weaker, since it also excused a node that kept a loan by mistake.

## Test

`tests/test_hostile_input.py`.

## Cost

None.
