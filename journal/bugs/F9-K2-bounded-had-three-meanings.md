# F9-K2. `bounded` had three meanings, and the client assumed the oldest

Found by independent tests of accuracy and of the clients.

- A proved norm of whole numbers gave 6789945101442050 for 6789945101442048, with an error of 0, in 11 of 12 seeds.
- The logarithm of a distant correlation was -inf for -43.5, with no alarm. So were those of a product with signs, and of an entry that had underflowed.
- `jax.log_contract` took the logarithm of a value that had passed only by its `atol`.

## Cause

`bounded` once meant "no entry is negative". Lone products, proved norms and enclosures later got the word too. The client still concluded from it that nothing cancels, and, with whole entries, that nothing was rounded.

## Fix

The engine says it: `Accuracy` has `is_exact`, `may_cancel` and `may_underflow`, and so have the JSON and each sample's record. Their defaults claim nothing, which is how older results read. The client's proof and its guess are gone.
[The decision](../decisions/what-a-result-claims.md) has the options.

A count is now exact also when it is picked up by its id, and as a reading of `powers`.

## Tests

`tests/test_claims.py` and `tests/test_counts.py`. The latter's case "halves in a split" tested the client's guess that a split might happen, in a network that is never split. A network that really is split has replaced it.

## Cost

- The planner reads the leaves until it meets one that is not whole, which is usually the first.
- A large count that format 9 has stored, or pickled as a sample, is no longer known to be exact. Nor is one that is accepted during an upgrade. `round` then raises.
- `log()` of a tensor raises for an entry below the largest one's error if anything has underflowed, even harmlessly, or if an earlier release made the result.
