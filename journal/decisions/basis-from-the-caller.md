# The caller numbers a symmray site's states

## Problem

`sample` and `amplitudes` inferred each site's basis from the charges that the sites list ([N1434](../bugs/N1434-a-charge-that-every-site-dropped.md), [N1624](../bugs/N1624-one-site-drops-its-outer-charges.md)).
They also ignored an order that an index declares in `linearmap`, which quimb's `isel` follows. A new Z2 Hubbard state gave 0, 0 and 0 for amplitudes of −12.2, 9.2 and 5.5.

## Options

The figures are from a trial on 222 hard states, made independently of the code before this change.

| rule | right | refused | wrong |
|---|---|---|---|
| Infer the basis, in 249 lines | 132 | 42 | 48 |
| **The caller gives (charge, offset) for each number** | 222 | 0 | 0 |

Following `linearmap` where there is one was not built. A gate resets it silently, so one program would number its states in two ways, before and after a gate.
For the same reason a declared order does not overrule the caller's. It only shapes the line that the refusal suggests.

Inside, states stay sorted by charge. The basis adds the dropped charges, and permutes the numbers on the way in and out, so the signs of fermions are untouched.

## Other calls that depend on an order

| call | finding |
|---|---|
| A dense operator or a Pauli letter on a symmray site | Already refused by `expectations`, `correlations` and `energy_and_gradient`. |
| An open index with a declared order | It was sorted silently. symmray's `to_dense()` sorts and its `isel` does not, so both readings are in use. Now refused. |
| A gradient or an environment | Unchanged. It belongs to the entries of the tensor's `to_dense()`, which ignores `linearmap` too, and no axis is read as a state's number. |

## Cost

Every program that samples a symmray state needs one more argument. Tests: `tests/test_site_bases.py`.
