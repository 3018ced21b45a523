# N1520. A slow network broke a gang at the moment that it recovered

Found by CI. `tests/faults/test_slow_links.py` failed once: "its gang stalled", half a second after the links became fast again.

## Cause

A gang that had been idle for 16 s was formed anew if a test found fast links, since its own connections then seemed to be at fault. But the idleness was measured before the test. If the network recovered between a test's two tries, the second found fast links, and was compared with a past in which they were slow.

The same mistake could blame a sound node. Members begin a test up to a second apart, so if the network recovered just then, only the first had slow links.

The simulator timed both tries at one instant, and never let a slow network recover at many different moments.

## Fix

Only idleness between two tests that both found fast links counts against a gang's connections. A verdict against a node is confirmed by a second test if the last test found the whole network slow, or if each of its links got its echoes through for one of its ends.

Confirming only where no try was cut short left one case in 300, in which one member had finished both tries before the others' second.

## Test

`Standstill.ASlowNetworkBreaksNoGangWheneverItRecovers` lets the network recover at 300 moments, at two speeds. Without the fix, 17 of the 600 break a gang. The simulator now makes the second try after the first.

## Cost

A link that is slow, but carries 1 MiB in under 3 s, is left one test later: at most 7 s.
