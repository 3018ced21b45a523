# Tokens and quotas

## Finding out that a token is revoked

Any of 1,000 nodes may be asked, a revocation must reach them all in seconds, idle nodes must stay idle, and a
status request must not get slower. The last was harder than it looked.

| option | |
|---|---|
| Read the token at each request | Two round trips to the ledger for a status, where there was one. |
| Each node watches the tokens | Only reasoned about. It is 1,000 more watches, and a stalled one looks like no news, so the node would have to poll as well to promise any time. |
| Trust a read for 3 s | Built first (c2fd50c). It needs no messages, and the bound holds on a paused or cut-off node. |
| The same, but a status reads the token in its own transaction | Chosen. |

Our wrong guess was that the cache would serve most requests. A client sends each to a node chosen at random, so on a
large cluster nearly all of them miss. Medians of 400 status requests of each kind, in turn, at one of five nodes.
The machine was very busy (load 130 to 150), so compare only along a row:

| ms | administrator | user, token seen lately | user, token new to the node |
|---|---|---|---|
| cache alone | 6.0 | 6.1 | 10.9 |
| in the same transaction | 7.2 | 8.1 | 7.8 |

So the cost of a miss fell from 83% to about 10%, which is a seventh key in the read. Other routes use the cache, and pay
one read on a miss.

For this the node must know the user before it reads anything, so the token names its user and carries a seal made
with the cluster's secret. The seal also keeps a stranger's guesses from the ledger, and lets a node with no ledger say
401 truthfully. The price: a new cluster secret ends all tokens, and a user could test guesses at a weak secret against
their own seal. The secrets that Harrow makes are random. A token has 192 random bits, so plain SHA-256 is enough to
store it; a slow hash is for passwords.

## A quota that holds in a race

The cluster's own queue limit counts and then commits, so each planning node may add one beyond it. That is harmless at
1,000, and useless for a quota of 3. A counter for each user would have to fall in every transaction that ends a job,
which are the coordinator's and the most delicate that we have; we did not build it. Instead each of a user's jobs
writes one key, and is created only if that key is as it was before the user's jobs were counted. Ends need no change,
since they only make room. The loser of a race counts again, and does not plan again. The same transaction requires the
token to be unrevoked, because planning can take an hour.

Tried once on eight nodes for 45 s, with two voters killed and one paused: eight threads made 1,619 submissions for two
users with a quota of 2, while their jobs were being deleted; 118 were accepted. Of 519 readings none exceeded 2, and 221
were at it. Of 28 tokens revoked meanwhile, the last use that succeeded began 2.6 s later. No valid token met a 401.

## Two leaks found by reading

- **The plan cache** was keyed by structure alone, so a quick acceptance told that someone else had that network. The
  owner is now in the key. A group that shares a lattice plans it once for each member. Stored files were already named by job.
- **Priority** was documented as ordering only an owner's own jobs, but it also breaks ties between owners, for a spare
  node and for who yields. As with `nice`, users may now only lower theirs.
