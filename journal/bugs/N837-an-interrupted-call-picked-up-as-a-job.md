# N837. An interrupted call, picked up as advised, gave other numbers

Found by a tester.

## How it showed

After Ctrl-C in `expectations` or `amplitudes`, Harrow advised `client.job(name)`. That gave 0.5 for -0.072, or the amplitudes in another order.

## Cause

Both calls finish their answers in the caller's process, but their jobs had the user's name, and the usual advice.

## Fix

Such a job's name, if it has one, ends in `(part)`, and it always has a key. Ctrl-C says to repeat the call with that key, which picks the jobs up. `client.job(name)` refuses, and says so too. `client.jobs(name=...)` still lists them.
At first `harrow result NAME` still found an older job of that very name ([N931](N931-more-parts-offered-as-answers.md)). By its id, a part still gives its own value.
A second tester found that the suffix made the longest names too long, and that `jobs(name="")` listed parts twice. Such a name is now cut, and that is mended.
At first jobs without a name were named too, which broke a client that names its jobs itself. The soak's recorder is one, and showed that.

## Test

`test_an_interrupted_call_is_picked_up_by_repeating_it_and_never_as_a_job`

## Cost

Finding jobs by name from Python takes two listings. A key that an earlier release used for such a call is refused, since the name differs.
