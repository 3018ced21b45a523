# N984. A moment in which no thread could be started hung nodes for good, or aborted them

Found by a tester.

## How it showed

A limit on threads was met for 5 s while a job started. Three of seven nodes hung and withdrew, and were still out 100 s later. With a tighter limit, the coordinator aborted, and so did its successor. The answers were right.

## Cause

If a later helper of `Workers` could not start, the earlier ones were joined without being told to stop. Elsewhere the error was not of the kind that is caught.

## Fix

The helpers are told whenever their state ends. Every place that starts a thread in a running node was read. Those that have nobody to tell of a failure now wait for the thread, through `start_thread`: the coordinator and its sender,
the follower of live nodes, waits for jobs, surveys and the removal of marks. A coordinator's test of its links is put off.

That reading missed three places, which a second tester found. The lanes that plan and that answer `?wait=` left their task for a next one to start the thread, and none ever came, so **the node accepted no job again.** Their callers now wait for the thread.
And a node that was stopped at such a moment aborted. It now leaves without its farewell.

## What was left at first

A third tester found that a request which meets such a moment on an idle node waits until the next of its kind comes, 130 s and more. The server's loop posts those tasks, and must not wait, so that was left. That loop now starts the missing threads of all lanes once a second (`ThreadLane.AndSoDoesAPartys`). A thread that stood by for this would cost every node a process id.
A node that waits for a thread does not stop until it gets one.

## Test

`Workers.ThoseThatHaveStartedEndIfTheRestCannot` and `StartThread.WaitsUntilTheSystemHasOneToGive`. The second tests the waiting alone, and not its callers. `ThreadLane.ALoneTaskRunsThoughThereWasNoThreadForItAtFirst` has the lanes; the farewell has no test. The finders' five scripts, on real processes, failed before and pass now.

## Cost

A node that gets no thread for long stands still or withdraws, where it used to crash.
