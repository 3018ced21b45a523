# W8. `expectations` was wrong if a site's index lay on several tensors

Found by the review of `6b9627d`, independently of the code.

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

The test first compared with the circuit's own vector, and failed now and then: for some of its random labels, quimb's `get_psi_simplified` gives another state, as in W1.
Harrow's values were right for the state that it was given. The test now contracts that state by itself for its reference, with the same limit.

Checked independently of the code: 14 kinds of state (cyclic, dense, simplified, a circuit's, mixed dimensions) with operators that are not Hermitian, on sites in any order, against a state vector.
