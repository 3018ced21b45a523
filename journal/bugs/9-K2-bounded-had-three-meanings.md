# 9-K2. `bounded` had three meanings, and the client assumed the oldest

Found by independent tests of accuracy and of the clients.

- A proved norm of whole numbers gave 6789945101442050 for 6789945101442048, with an error of 0, in 11 of 12 seeds.
- The logarithm of a distant correlation was -inf for -43.5, with no alarm. So were those of a product with signs, and of an entry that had underflowed.
- `jax.log_contract` took the logarithm of a value that had passed only by its `atol`.

## Cause

`bounded` once meant "no entry is negative". Lone products, proved norms and enclosures later got the word too. The client still concluded from it that nothing cancels, and, with whole entries, that nothing was rounded.

## Fix

The engine says it: `Accuracy` has `is_exact`, `may_cancel` and `may_underflow`, and so have the JSON and each sample's record. Their defaults claim nothing, which is how older results read. The client no longer concludes anything from that word alone.
[The decision](../decisions/what-a-result-claims.md) has the options.

A count is now exact also when it is picked up by its id, and as a reading of `powers`.

## Tests

`tests/test_claims.py` and `tests/test_counts.py`. The latter's case "halves in a split" tested the client's guess that a split might happen, in a network that is never split. A network that really is split has replaced it.

## The fix's own bugs

Independent tests found two false alarms.

- **Results of format 9 lost `round` and `log()`,** in pickles and on a cluster that was not yet upgraded. Their figures do tell the right cases from the wrong (`earlier_claims.py`): only a network without signs has a bound that is a whole number of roundings, and an underflow takes three runs. So the client's proof of a count is back for such results alone, and now rests on that.
- **`log()` raised after any underflow,** as for two corner spins of a cold Ising model. The two enclosing runs are now compared with each entry of the answer.

## Cost

- The planner reads the leaves until it meets one that is not whole, which is usually the first.
- After an underflow in a result of format 9, `log()` raises for an entry below the largest one's error, even if the underflow was harmless. So it does for an older lone product, or for observables.
