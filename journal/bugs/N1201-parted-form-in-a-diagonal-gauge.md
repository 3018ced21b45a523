# N1201. The parted real form lost digits in a diagonal gauge

Found while trying every shortcut in gauges that are not unitary. Each bond's values were scaled by 1 to s at one end, and by the inverse at the other. That changes nothing for the plain contraction, the merged form or the mirror.

| s | error on 4 × 30 sites, bonds of 4 | on 5 × 30, bonds of 3 |
|---|---|---|
| 1 | 2e-16 | 4e-16 |
| 1e2 | 2e-15 | 4e-16 |
| 1e4 | 2e-13 | 1e-12 |
| 1e8 | 2e-6, `Inexact` | 2e-5, `Inexact` |

## Cause

The form carries two halves of an idle bond as the real and the imaginary part of one tensor. A complex product gives both parts the rounding error of the larger, and the bond's other end then magnifies the smaller.

## Fix

`has_unbalanced_bond` compares the two ends of every bond, with the matrices that they absorb. If the values that are large at one end are over 16 times smaller at the other, the job runs merged or as given.
As in [N1200](N1200-real-form-leaks-between-sectors.md), a job that fits in no other way still gets the form, and is always checked.

## Test

`test_real_forms_lose_no_digits_to_a_diagonal_gauge`, of which two cases failed before.

## Cost

Planning a complex norm reads each ket once more. An unbalanced norm with large bonds may need twice the memory.
Balancing the bonds by powers of two would keep the form. It needs an iteration over the network, and was not built.
