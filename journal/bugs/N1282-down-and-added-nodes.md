# N1282. `down` removed an unfetched result once three nodes had been added

Found by an independent test of the operator's tools. Three nodes joined a cluster of `harrow up`, and a job ended unfetched. `harrow down` removed the cluster without a word.

**Cause.** It read the archive only in the cluster's own folder, and took no file for no job. The archive prefers nodes that do not vote, so it lay wholly on the added ones.

**Fix.** It keeps the data if it finds fewer jobs than a node has counted, or if the roster names three nodes outside the folder. `--discard` still removes it.

**Test.** `test_down_keeps_a_cluster_whose_archive_is_not_all_in_its_folder` in `tests/test_down.py`.

**Cost.** While three added nodes are in service, `down` keeps the data even if every result was fetched.
