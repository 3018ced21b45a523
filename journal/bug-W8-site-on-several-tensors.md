# W8. `expectations` was wrong if a site's index lay on several tensors

## How it showed
<X> of a state from `Circuit.get_psi_simplified()` was off by 190%.

## Cause
Ket and bra were joined on `outer_inds()`, which leaves out such an index. It was summed in each layer apart.

## Fix
They are joined on every site's index too. Also, the result now has the weakest assurance of the matrices that it used, and not the last one's.

## Test
`test_expectations_of_a_state_whose_sites_lie_on_several_tensors`, in `tests/test_translation.py`.

## Cost
None.

Checked independently of the code: 14 kinds of state, among them a circuit's, a cyclic MPS, a MERA and a PEPS of qutrits, with terms on up to three sites in any order, against the dense vector. All agreed.
