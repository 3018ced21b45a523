# 10-G3. Gangs were formed anew for members that were not slow

Found in [the large heavy night](../measurements/the-heavy-night.md) on 96 machines. 37f04efe has it too.

**How it showed.** With no fault, gangs saved and formed again for "a new block map" nine times in one night of 37f04efe, and ten times in the first 400 s of a later one. Each time cost 15 to 25 s. The logs named members that took 5.8, 12.8 or 22.6 times as long as the others.

**Cause.** By reading, and not by a trace: the coordinator compares the members' time for a flop over spells of a few seconds, from reports that count whole operations. Where an operation outlasts a spell, members' reports fall into different spells. So it compares a phase that mostly sends with one that only computes.

**Fix.** A gang that [deals its own blocks](../decisions/dealing-while-running.md) reports the costs from its reviews, which cover the same operations on every member, and the coordinator judges by those.

**What is left.** Other gangs are judged as before: those with several members on a host, of an aligned size, or with snapshots on disk. No test shows the bug or the fix. The next large night had four such regroupings, and the full size five among 48 jobs.
