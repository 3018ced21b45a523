# 10-G2. On slow links a gang moved its blocks to and fro

Found by an independent test of the speed work. No release had it.

**How it showed.** On links of 1 to 5 MB/s, one member of a job with environments was held up for 6 s. The gang then moved its snapshots back and forth for the rest of the run, and stood still for up to 54 s each time. It took 1.2 to over 2 times as long as without [dealing](../decisions/dealing-while-running.md).

**Cause.** A move was priced at 100 MB/s or more, so that a gang which computes much and sends little could still move. Besides, members that had no part in a move went ahead, waited in their next exchange, and so seemed slow. And time counted as lost by the averaged costs, long after a hold-up had passed.

**Fix.** A move is priced at the rate that the gang has been sending. That is a true lower limit, and needs no floor: a move is a part of one exchange, whatever the links.
The price is corrected by what the last move took, and no move of over 15 s is made. All members wait for a move's end. Only what each spell really lost counts.

**Tests.** `PaceDealer.MakesNoMoveThatWouldHoldTheJobUpOnSlowLinks`, `DoesNotMakeUpForAMemberThatWasHeldUpOnce` and `LearnsThatItsMovesTakeFarLongerThanItsTrafficSuggests`.

**Cost.** A gang whose tensor would take over 15 s to rearrange is left to the coordinator, as before.
