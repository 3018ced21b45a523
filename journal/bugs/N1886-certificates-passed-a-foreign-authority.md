# N1886. `harrow certificates` passed a folder whose `ca.pem` was of another secret

Found by an independent test. It exited with 0 and said to hand the folder out, though no node would start with it.

**Cause.** It made what was missing, and checked nothing that was there.

**Fix.** It makes the check that a node makes, and refuses.

**Test.** `test_a_node_refuses_to_listen_beyond_loopback_without_sound_certificates`.

**Cost.** None.
