# Stretches without a checkpoint

**A checkpoint is saved at a higher priority than computing, and one that is overdue no longer waits for a place that the plan has marked.**

In [the soak at e4334f6](../measurements/soaks.md#what-the-soak-at-e4334f6-found) and [on separate machines](../measurements/faults-on-machines.md#the-ninth-run), eight runs computed for 6 to 16 s without a checkpoint,
at intervals of 0.7 and 2 s. Their records show two different faults.

## Saves waited for a processor

Four were whole runs of about 6 s, of a job whose saves the logs show taking up to 7.4 s. We repeated one of those seeds for 100 s, and read the saving thread's
`schedstat`. The slowest save, of 50 MB, took 4.1 s: **0.16 s on a core, and 3.8 s waiting for one.** The thread had inherited the lowest priority from the thread that computes.
We had suspected the absent nodes, since all of those runs were near a fault. They do delay a save by up to 4 s, but only until their leases end.

The saving thread now starts at the priority of the node's services, which weighs 2.4 times as much. And a save that is still under way when its range ends is abandoned. It could serve
nothing, and it kept the next run from taking its first checkpoint, since a gang saves one at a time.

## The marks were too far apart

Two jobs of environments showed no checkpoint for 13 and 16 s, and no slow save. The planner spaces its marks by the predicted time to save the widest place, and takes the narrowest place in each window.
A backward sweep only gets narrower, so there it takes the window's end. One of these jobs was predicted at 1.8 s, and its first run alone took 13 s.

| option | why not |
|---|---|
| Denser marks | A window shorter than a lattice's row misses the row's end, so every job would save up to four times the bytes. And some job would still be slower than any spacing allows for. |
| Ask after every operation | Asking is a barrier. On a crowded host each of its rounds waits for a core. |
| Stop computing until the save is done | It would bound the unsaved work exactly. But with an interval shorter than a save, a job would spend most of its time standing still. |
| **Ask between the marks, as often as the measured pace requires** | Chosen. The byte that the members already exchange also carries the predicted time until the next look (`execute/lookout.h`). A gang that keeps to its plan makes at most one look more. |

The disks and the time to resume were planned for the marked places. So another place is used only if it is no larger than the largest of those, or restores in a few seconds anyway. If it does
not fit the disks, no member is blamed, and the gang keeps to the marks from then on.

## Measured

Five nodes were confined to one core, with an interval of 0.7 s, and ran two of the soak's jobs with further runs and one of environments. The host was busy.

| | runs | longest time on one checkpoint, s: further runs | environments | checkpoints of the environments |
|---|---|---|---|---|
| before | 2 | 4.3, 5.1 | 2.6, 2.3 | 13, 13 |
| waiting 2 s for a mark | 2 | 3.9, 4.4 | 1.9, 3.3 | 17, 16 |
| **waiting 1 s** | 1 | 3.5 | 2.1 | 20 |

That is a small gain, from few runs, and this trial never reached the 6 s of the soak. What is left is the length of one operation, and the save, which took up to 1.9 s. Neither has a bound on an overloaded host.

## When an operation is cut, and what its checkpoint holds

An operation that would take several times as long as a checkpoint, and longer than the gang may go without looking for one, is cut into *stages* (`src/execute/stages.h`). The plan does not change: the gang decides
as it goes, by its measured pace. A stage is at least one block, or one product of two blocks, for each member. A checkpoint between two stages holds what is unfinished:
# The engine
| operation | a stage is | the checkpoint has |
|---|---|---|
| fat step | some rounds, or a part of one | both operands, and the result so far |
| phase | some blocks, whose output stays with their owner until the last stage sends it all | each block's input or its output |
| backward phase | some blocks | each block's inputs or its adjoint, and the operands' adjoints so far |
