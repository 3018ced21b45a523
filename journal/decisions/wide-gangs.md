# Wide gangs

**Problem.** A gang of 1,024 made 523,776 connections before its first step, and the kernel took 50 to 88% of the cores meanwhile. Members missed their time to join or to report, and the gang started again, smaller.
A coordinator of 64 MiB keeps 161 TLS sessions, so most of its 512 reports a second also cost a handshake.

**Decision.** A gang of over 32 forms with only the links of rank 0, and makes each other link when its lower rank first posts a message for it. In a gang of over 128, each 32 members report through one of them.

- **Only the lower rank dials.** A message waits at its sender until its receive is posted, so both ends must post anyway, and two never dial each other at once.
- **A late link has no timeout.** It is a silent link like any other, which the coordinator finds. A new link counts as a sign of its peer's life.
- **Small gangs stay eager,** since a failure to form names exactly the members that cannot be reached.
- **A gather would have undone it.** When a tensor becomes small, every member sent its blocks to every other, which needs the whole mesh for a few bytes a link. A wide gang now gathers at rank 0, and broadcasts along a binomial tree, whose links the vote on checkpoints has already.
- **A relay only saves work.** A member for which it fails once reports directly from then on, after at most 1 s. The 0.25 s for which a relay gathers is taken off the time to the next report, so silence is noticed no later.
  Reports over the gang's own links were the other option, but those are served by the compute thread, whose hang a report must tell of.

## Figures

