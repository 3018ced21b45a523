# N450. Once the five founders had gone, every command with `--config` failed

Found by a tester.

## How it showed

The founders were drained and stopped, and `contacts` named the other nodes. `harrow nodes` exited with 3 on that healthy cluster. After a loss of quorum, `harrow recover` said that none of 0 nodes had a copy of the ledger, though two had.

## Cause

Commands took only `voters` from the file.

## Fix

They take `contacts` too, unless `--address` is given.

## Test

`test_commands_find_a_cluster_by_its_contacts_once_its_founders_have_gone`.

## Cost

None.
