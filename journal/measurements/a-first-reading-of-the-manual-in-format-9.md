# A first reading of the manual in format 9

Can a physicist who has only the manual do the common tasks? The README and the users' pages were read independently of the code, and each task was tried with new, small inputs and some deliberate mistakes.
The code was opened only afterwards, to mend the sentences. The machine was busy, so no speed was judged.

## The tasks

| task | reference | outcome |
|---|---|---|
| The README's example | quimb's boundary contraction, with bonds of 64 | -0.59100012756682, against -0.59100012756681. |
| The 17 bond energies of a complex 3 × 4 PEPS with D = 3, and its matrix ⟨S⁺ᵢ S⁻ⱼ⟩ | the state vector, in numpy | Within 9e-17 and 3e-16. |
| Ising on 400 × 8 sites, where Z = 1.45e1260 | a transfer matrix, in numpy | log Z = 2901.63, within 2e-11. |
| All 32 amplitudes of a measured qiskit circuit, and a Pauli sum | qiskit's `Statevector` | The amplitudes are within 3e-16. The sum agrees in the six digits that were printed. |
| 20,000 samples of it; and as many with only qubits 3 and 1 measured | the same | χ² = 27 for 31 degrees of freedom. The four frequencies are within 0.004. |
| A symmray U(1) PEPS of 2 × 3 sites: norm, amplitudes and 20,000 samples | symmray's dense state | The norm agrees in the six digits that were printed, and the amplitudes are within 2e-15. χ² = 16 for the 19 configurations drawn, which all have the right charge. |
| A quench of 8 qubits over 30 steps, and its echo | qiskit's `Statevector` | Within 4e-15 and 7e-16. |
| The central charge of the three-state Potts model, from widths 5 to 9 | 4/5; numpy's eigenvalues at width 5 | c = 0.796, and x = 0.136 twice, for 2/15. The logarithms are within 2e-15. |
| A product u A w that cancels to 1e-12 | fractions | It went on in wide arithmetic, and is off by 3e-17 of itself. numpy is off by 2e-4. |
| Hard squares on 11 × 11 sites | Python's integers | 12083401651433651945979, exactly. At 12 × 12, which is 1.6e26, `round` raises. |
| 50 spin glasses of 3 × 4 sites, by `contract_many` | the sum over all states | Within 5e-15. |
| `harrow up` with 7 nodes, a named job, SIGKILL to a voter in its gang, and the result from a new process | quimb, site by site | The same double, after one recovery. |
| A user with a quota of one job and 1 MiB | | A larger upload was refused, a second job waited, and the administrator's jobs were hidden. |
| Two backups with `--close`, restored into new clusters of 5 and 6 nodes | the same value | The jobs, the token and the quota came back. A job that was unfinished in the backup gave the right value. |

## Two faults

**A token that ended in a newline was sent as it was.** `connect` has no `token_file=`, so the natural call is `connect(token=open(file).read())`, and `harrow token issue --out` ends the file with a newline.
With a user's token, the client tried node after node for its whole patience, and then raised `Unavailable` with the whole token in the message. With the administrator's token, it said that the token was not valid.
The client now strips the token, as it already did for `HARROW_TOKEN_FILE`. The test is `test_a_token_may_be_given_as_its_file_holds_it`, which failed before.

**A wide count was formatted and compared as a double.** For the manual's own count, 792070839848372253127, `f"{count:.0f}"` gave 792070839848372273150, and `count == 792070839848372253128` was true. `round` and `int` were exact.
The page named only `.value`, `.log()` and arithmetic as losing the digits. Both now use the low parts (`test_a_wide_count_is_compared_and_printed_with_all_its_digits`).
An independent trial found four faults in the first form of that fix: rounding in the low parts decided ties, the two sides of an operator disagreed, 7 printed as 7.00, and one tie made fractions of every entry. All are mended.

## The sentences

| page | what was wrong, unclear or missing | now |
|---|---|---|
| user guide | Wrong: "`harrow up --dir DIR` starts a cluster". Without `--nodes` it exits with 2. | Mended, there and on the command's page. |
| user guide | Wrong for `einsum`: "a contraction returns a `Result`". `einsum` returns a plain array. | Mended. |
| sweeps | Wrong: the fourth argument of `evolve` was called `terms`, but the keyword is `observe`. | Mended. |
| user guide | `token=...` did not say whether it takes the text or the file. | Said. |
| user guide | *Node* and *job* were used unexplained, and the least size of a cluster was missing. | Added. |
| user guide | It did not say how to print more than six digits, and only a comment said that `.log()` is complex. | Added. |
| user guide | It did not say whether `"Z"` is the Pauli matrix or the spin, or show the keys for a PEPS's sites. | Added. |
| user guide | "Pass the operator in place of the dict" gives an array for quimb's local Hamiltonians. | Said. |
| user guide | `correlations`: the order of the sites, the diagonal, whether it is connected, and that `sites=` is a list. | Added. |
| user guide | The order of a configuration's numbers, and whether a state's amplitudes are normalised. | Added. |
| user guide | `amplitude_network`, *SSA* and *slices* were used unexplained. The example with a published tensor lacked `import json`. | Mended. |
| recipes | *Sample* has two meanings. The result of `contract_many` has no arithmetic and no `error_estimate`, unlike a `Result`. | Said, with `error_estimates`. |
| sweeps | It did not say that `evolve` takes no Hamiltonian, or that `lengths` cannot be one number. | Added. |
| symmetry | Operators must be symmray arrays, but only a fermionic one was shown. `whole_tensors` and `probe` were unexplained. | An example, and two links. |
| wide arithmetic | *Format 8* was used unexplained. | "The last release". |
| command line | It did not say what to do with a quimb network, how to kill a node, or that `up` does not restart a single node. | Added. |
| command line | *Ledger*, *voter*, *etcd*, *steps* and *slices* came before any explanation, on the page or in the command's output. | Explained. |
| command line | It did not say what happens at a quota, or how to act as a user on a local cluster. | Added. |
| backup | *Ledger* was unexplained, and the page did not say how to name the new cluster. | Added. |
| README | *Node*, *a night* and *format 7* are used unexplained, and "it is 1.6 to 2.3 times as fast" seems to be about the chart. | Mended. |

## Messages that did not say what to do

Those of `harrow up`, `sample`, `amplitude`, `powers` and "Sz" now say it, and the others are unchanged. The other refusals said what was wrong, and most gave the cure.

| after | the message |
|---|---|
| `harrow up --dir DIR`, for a new folder | "there is no cluster in DIR; `harrow up` starts one". It should name `--nodes`. |
| `harrow submit` to a closed cluster | "still planning after 10 s", although nothing is being planned. The true reason comes after 60 s. |
| a submission beyond the quota of jobs | "waiting for room: ... submit again when some have ended", although the client submits again by itself. |
| `harrow down`, just after `backup --close` | It called a job unfinished that the backup had as done. `down` reads the archive, which presumably lacked the job's end as yet. It kept the data, which is the safe side. |
| `harrow.sample(state, 3, client)` | numpy's "SeedSequence expects int". The third argument is the seed, whereas in `expectations` and `amplitudes` it is the client. |
| `amplitude(circuit, 5)`, or `powers(first, last, 5)` | "'int' object is not iterable". |
| `amplitudes` of the rows of `sample`, if only some qubits are measured | "give 0, 1 or * for each of 5 qubits". It does not mention the measurements. |
| the term `"Sz"` | "has 2 factors for 1 sites". |
| a Hamiltonian as the step of `evolve` | It lists the forms of a circuit, and also offers a PEPS, which a step cannot be. |
