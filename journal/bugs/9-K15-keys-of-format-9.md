# K15. Keys of format 9's client were refused after its upgrade

Found by independent tests of the clients. A key holds for one network, and some fixes changed the network that a call sends.

## Fixed

If a key is refused, `submit` tries the network as format 9 sent it (`earlier_forms.py`). The key has a job by then, so the try finds that job or is refused too, and makes none.
That covers a wide batch on eight tensors or more, which ran as samples, and a quimb network with an exponent beyond 300. The result is format 9's, so such a batch has 16 digits and says so.

**Test.** Four cases of `test_a_key_of_format_9s_client_finds_its_jobs`. **Cost.** Up to two more uploads before such a call is refused.

## Not fixed

A circuit from text or qiskit with over 16 computed gates, and `evolve` with a tolerance below 3e-13 or over 4,000 readings. Those two forms of `evolve` could be rebuilt in the same way, but most have such a circuit too.

| option | why not |
|---|---|
| Read the circuit as format 9 did. | It must match to the bit, so the old formulas of every gate would stay beside the new ones. And it would fetch a result whose estimate [K5](9-K5-copies-of-a-gate-shared-its-rounding.md) has shown to be too small. |
| Let the nodes compare the numbers roughly. | They keep only a checksum. And clients are upgraded first, so the nodes may be of format 9. |
| Make a new job under a derived key. | The client cannot tell an older job from a key that was used twice by mistake. One key would then make two jobs, which the manual rules out. |

Format 9's `contract` after its own `submit` with one key is refused on purpose: that request is also how it says that a network must stay in doubles.
