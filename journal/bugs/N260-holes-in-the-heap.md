# N260. A node that planned, coordinated and computed went over its memory cap

Found by a developer, while fixing or checking other bugs.

## How it showed

`night --small`, on 512 nodes of 64 MiB, reported a node at 71 to 74 MiB in most runs, at `6b9627d` too. It was one that clients submit to, while it was both a member and the coordinator of a gang of over a hundred.

## Cause

A profile of its heap at that moment showed 44 MiB of tensors, 14 MiB in use, and as much again in holes.

- Planning had left a heap of 40 MiB, nearly all of it holes, which had been given back. The allocator goes through its holes in turn, so requests that came and went made them resident again. They were given back once a second at best,
  by a thread that also waits for the ledger.
- libcurl takes 64 KiB for any body, so a fan-out of 64 calls held 5 MiB and not 2. Without TLS, a coordinator sent all its messages at once.
- Tests of links held 3 MiB ([N261](N261-tests-of-links-crowd-out-calls.md)).

## Fix

`operator new` looks at the process's size after every 256 KiB, and gives the holes back whenever that has grown by a 128th of the cap (`base/heap_holes.h`). That depends on no clock.
The threads that plan and compute leave it to those that serve requests, since with their low priority they could wait for a core with the allocator's lock in hand.
A call's buffer for its body has 16 KiB, and a coordinator has 64 messages under way at most.

## Test

`HeapHoles.BlocksThatComeAndGoDoNotMakeABurstsHolesResidentAgain` holds 64 KiB at a time, and grows by 30 MiB without the fix. The smaller buffers have no test but the night, which checks every node's cap.

## Cost

A few microseconds for each 256 KiB allocated. A node of 256 GB gives back its holes once for each 2 GB that it grows.
