# Tests that had been eased, and a search for more

Each verdict was reached independently of the change that it judges, except in the rows marked *here*.

## Those that were eased before 92f3e52a

| what | now | verdict |
|---|---|---|
| `conftest.py` turned instant jobs off. | They are on. The tests of keys, tokens, lost replies and failing disks take both paths. | As strict. Each test that turns them off for itself had them off before. |
| The checker excused any wrong `bounded` answer after a flipped bit. | Only below 10^11 flops, and never for samples. | Exactly the documented exception. Made-up records show both limits. |
| It waived an instant job's copies while any two nodes were away. | Only disks that were destroyed meanwhile count. | As strict as for other jobs. |
| `test_patience_runs_out_while_every_node_is_busy` was deleted. | `…_busy_with_another_upload` has its assertions, for the library and the command. | As strict. A wait for a planner no longer uses up patience, which the next test demands. |
| `test_symmetry.py` skipped more plans. | A width of 3, and up to 50 slices. | The same lines as before the easing. |
| The tests of hangs ran at 25 GFlop/s. | 15 (*here*). | The old figure. All nine passed on five cores at a load of 160, the longest in 101 s. |
| `test_embedded.py` slept for 0.5 s, and so mostly ended its caller during planning. | It waits for the first sum (*here*). | The old moment, on any machine. |
| Other episodes took a third of the soak's turns for `ADDED`. | Those come on top of the number of faults (*here*). | Every third episode that counts is of `ADDED` again, which a test demands. |

## Changes from 92f3e52a to f8aa82b5

Every line that was removed from `tests` or from a `.test.cc` was read with what replaced it, and so was every added mark. No limit, seed or workload in `tests/faults` was eased. Its checker gained rules, and `test_crowded_host.py` lost an expected failure.

| change | verdict |
|---|---|
| `stays(deleted, done)` in `merging.test.cc` is now true. | The old case was wrong. It let a second backup drop a confirmed deletion, so that a restore revived the job ([N1266](../bugs/N1266-backup-dropped-a-deletion.md)). The new one is as exact, and two cases were added. |
| Three cases of `test_problems.py` got `verify=True`. | **Eased.** Two fail without it, since a lone product now sums precisely and raises no alarm, and nothing tested that default. Those two now also demand the right value of it; one was off by 1.7e-13. The third passes either way, and now runs both. |
| `test_one_sign_in_a_large_array_is_seen` names an order. | As strict. That keeps it on the planned path, whose search for signs it tests. Without, the value is exact and `bounded`. |
| The kill in `test_samples.py` lost its limit of 1.7 times the flops. | Looser for unsaved work, about which nothing is promised, and stricter for saved work ([N1021](../bugs/N1021-a-limit-on-flops-counted-unsaved-work.md)). |
| Confined work ends at a stopping point, not at the next allocation. | That is the cure of [H1](../bugs/H1-planning-ended-at-any-allocation.md). Work without a stopping point must still end. |
| A crash outside the planner no longer counts against an upload. | The promise changed in the users' favour, and the test now has two crashes ([N1240](../bugs/N1240-other-deaths-were-held-against-an-upload.md)). |
| The tests of probes, trails and sampled care are gone, and a check sends twice the bytes. | They went with that code ([A3](../bugs/A3-probe-misses-sampled-care.md)). The cases that judge answers are in `test_one_way_roundings.py`. |
| `test_symmetry.py` allows one seed more error. | That seed is new. The others keep 1e-11. |
| A squared sweep's logarithm, and two odd operators, are no longer refused. | Their values are tested in place of the refusal. |
| `uneven.test.cc` expects a fraction that follows from the steps. | It only sets the scene. The verdict, that no duplicate runs, is unchanged. |
