# J4. Wide arithmetic is not tried, or raises, where it should answer

Open, but for `round` of the counts of `powers`, which [K2's fix](9-K2-bounded-had-three-meanings.md) cured. Found by independent tests of accuracy and of the clients at `37f04efe`. No number is wrong. No fix has been tried yet.

| what raises `Inexact` | cause, from reading |
|---|---|
| A chain that cancels to 0 in doubles, beside a state whose weight underflows and changes nothing | `Judge::blames_underflow` takes any 0 after any underflow for its victim, and wide numbers cure no underflow. |
| A network with a label such as "wire 0" | The text of a label marks a circuit whose gates Harrow has rounded. Files of format 8 have no other mark. |
| Two results with `tolerance=1e-24`, as tensors | `InheritedErrors` takes its scale from the low parts' estimate, and the errors from the doubles. |
| A squared distance that has lost 18 digits | The wide answer is right to 1e-12, but its check has a hundred times more noise, and the job gives up after one. |

Each has an expected failure in `tests/test_known_alarms.py`.
