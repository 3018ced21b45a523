# G3. Valid tokens from a backup got 401 for two minutes

Found by independent tests of the archive and of backups.

## How it showed
After `harrow recover` of a cluster that a backup had filled, and on a node that was paused during `harrow restore`, the backup's tokens got 401. Clients take that as final.

## Cause
Another cluster has signed such tokens, so each node keeps a list of them, and denied whatever it lacked. It read the list when it registered, when a restore told it to, and every 128 s.
So it could miss the announcement, or read a recovered ledger that was still empty.

## Fix
That a token is not in the list is believed only for 3 s from the start of a read, like all else that a node knows of tokens. After that, an unknown token makes the node read again before it answers,
and that read fails while the ledger is being restored. A restore that has not heard from every live node waits those 3 s before it ends.

The [hello](../../docs/formats/hello.md) of a client without TLS waits for that read too. A first version only had it hasten the next read, and so still turned the first hello away.

Until the read, all unknown tokens share the room of one user with no name. So guesses cost a read every 3 s, and take nothing from the user whom they name.

## Test
`WhoIsAsking.ANodeThatHasMissedARestoreKnowsItsTokensAllTheSame` and `ManyGuessesCostOneReadAndNoUsersShare`; `test_a_node_that_was_paused_during_a_restore_denies_none_of_its_tokens` in `tests/test_guards.py`.

## Cost
While the ledger is out of reach, a wrong token of a user's form gets 503, and not 401.
