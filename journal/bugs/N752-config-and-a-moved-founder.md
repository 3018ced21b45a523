# N752. With `--config`, a command could act on the cluster to which a founder had moved

Found by a tester.

## How it showed

While attacking the fix of N742. The file's `voters` stay as they are, so one command in five went to the moved host: `result` printed the other cluster's number, `delete` removed its job, and `token revoke` revoked its token, all with exit code 0. The clusters shared their certificates.

## Cause

The command believed whichever address answered first.

## Fix

With `--config` it reads the cluster's name from the file's `data` folder, and says it in every request.
That alone left the tester's case, whose file names no folder. So failing that, a command with TLS and several addresses first asks up to seven of them, and keeps to the cluster that most of the answers name. A tie is refused.
At first a node told its cluster only if the ledger served, so a second tester still reached the other cluster during a restart. The name now comes from a refusal, which needs no ledger. That case has only the tester's script.

The Python client at first believed whichever address it tried. It now asks in the same way. Until one of the addresses has answered, both name a cluster that every node declines, so the first to wake is not simply believed.

A command also believed the moved host while most addresses were off. But with `--config` it knows all that a new node would. So it now asks as such a node does, and believes a minority only if that was given much the same `voters`, or is among the `contacts`.
Otherwise it waits for the others.

## Test

`test_commands_keep_to_the_cluster_of_the_files_data`, `test_or_else_to_that_of_most_of_their_addresses`, `test_and_so_does_the_python_client` and `test_even_if_those_are_all_off`.

## Cost

A client with TLS and several addresses makes up to seven small requests first, and waits 2 to 4 s if half of those nodes are silent.

## What is left, and why no rule can cure it

A client may have nothing but addresses, certificates and a token, as from `--address`, or for a moved host among the `contacts`. Let the addresses be A to E, of which only A is on, and serves cluster Y.

1. The user means Y. B to E were its nodes too, and have failed or retired. The request must be served.
2. The user means X, whose nodes B to E are off. A has moved from X to Y.

The client has the same input in both, and hears only from Y, whose state can be the same too: B to E may have been in Y before they were in X. So it does the same in both.
Nor can A warn of its past, since a host is emptied when it moves. Only a name from the user can tell them apart, and certificates of a cluster's own are that name.
`test_and_if_addresses_are_all_that_is_known_of_the_cluster` expects this failure.
