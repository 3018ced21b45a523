# N1082. Operators and masks that did not fit gave numbers

Found when the observables were checked independently of the code. All are now refused before any job. The tests are in `tests/test_observables.py` and `tests/test_symmray_observables.py`.

| input | gave | cause |
|---|---|---|
| A symmray term or MPO with the charges -1 and 1, on sites with 0 and 1 | The value of one block | Blocks of charges that a site lacks are left out. |
| Axes for another order of sites of mixed sizes: in nested lists, in a qiskit `Operator`, or with some joined | A meaningless number | [N1071](N1071-order-of-a-terms-sites.md) compared only a `.shape` with two axes for each site. |
| A mask as the `sites` of `correlations` | Rows of the sites 0 and 1 | `True == 1`. |
| A masked array of a state's configurations | The amplitudes of what lay under the mask | `np.asarray` drops it. |
| A plain MPO with a NaN | "tensor t0 holds NaN", after the norm's job | Only the engine looked. |

symmray drops the charges that have no block, so an operator and a site need not list the same ones. The first row is refused only if both list several, the operator lacks one of the site's, and it has one that no site has.
