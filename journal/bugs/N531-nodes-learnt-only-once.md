# N531. A waiting client never learnt of new nodes

Found by a tester.

## How it showed

By reading: `harrow result`, `harrow watch` and the waits in Python knew only the nodes of their start. After a night in which those were all replaced they would have found none.

## Cause

Only a submission refreshed the list.

## Fix

A wait refreshes it too: each minute in Python, and each `--patience` in the command. A refresh that fails is passed over.
[N664](N664-patient-client-learns-no-nodes.md) extends this to a long patience and to short waits.

## Test

`test_the_command_learns_of_new_nodes_while_it_waits` and `test_so_does_the_client`.

## Cost

One list of the nodes a minute for each waiting client.
