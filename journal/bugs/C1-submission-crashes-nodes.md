# C1. One submission crashed node after node, until the ledger had no quorum

Found by the review of `6b9627d`, independently of the code.

## How it showed
A 16 x 16 lattice with bonds of 3, in a poor order, with `environments=True` and a `gang_size`, is far too large and should be refused. It killed
the node that planned it with SIGSEGV. The client took that for a failed node, and sent the same upload to the next.

## Cause
Two loops in `plan/backward/replay.cc` walked along a chain while `made <= back().made - back().crossing`. Those are doubles, and beyond 2^53 elements
the subtraction changes nothing, so they walked off the chain's end. And nothing told the next node what had happened to the first.

## Fix
- Both loops are bounded by the chain's length.
- A node that crashes while it accepts an upload (SIGSEGV, SIGBUS, SIGFPE, SIGILL or SIGABRT) writes the upload's hash into the ledger before it ends, and all nodes
  refuse that upload for an hour, with the reason (`node/accept/quarantine.h`). So any other such bug costs one node, and not the cluster.

A count of attempts in the ledger, written beforehand, would need no signal handler. But it cannot tell a crash from a kill, a pause or a power cut, and
would refuse a valid job after two of those. The handler's limit is that a crash can leave a lock held that the report needs: the node then ends after 5 s without it.

## Test
`tests/test_crashing_submissions.py`: the lattice; a planner that is sent SIGSEGV, whose upload the others refuse; and one that is killed, whose upload
they take. The first two fail on the old code. `MakePlan.RefusesEnvironmentsThatAreBeyondAnyMachine` needs no cluster.

## Cost
One more read of the ledger, and one thread, for each submission. A new key, `jobs/quarantine/`. Any change to the upload, such as another name, gets past the refusal.

Checked independently of the code: with other signals, and crashes in other threads. That found [N64](N64-crash-blamed-on-a-bystander.md).
