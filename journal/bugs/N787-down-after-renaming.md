# N787. `harrow down` on a renamed folder deleted the data and left the processes running

Found by a tester.

## How it showed

`harrow up --dir a; mv a b; harrow down --dir b` exited with 0, and five nodes and their etcd members ran on.

## Cause

It found its processes by the folder's present path in their command lines.

## Fix

A node or etcd member that has a file open in the folder is one of its processes too. The old path would not do: a copy of a folder names it as well.

## Test

`test_down_ends_the_processes_of_a_renamed_folder_but_not_those_of_a_copied_one` in `tests/test_command_line.py`.

## Cost

`down` lists the open files of the host's other nodes.
