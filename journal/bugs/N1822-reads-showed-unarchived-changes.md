# N1822. A revocation and a quota were shown before they were archived

Found by an independent test of the core. With all nodes off that do not vote, `token revoke` and `quota --jobs` failed, but `token list` and `quota` showed both changes. The voters were destroyed, `recover` exited with 0, and the token worked again.

**Cause.** Only reads of jobs archived what they showed.

**Fix.** These two reads do so too, or answer 503. A request with that token still gets 401 at once.

**Test.** `test_a_revocation_or_a_quota_is_not_shown_until_it_is_archived`.

**Cost.** One more read of the ledger for each. While such a change cannot be archived, a read that would show it gets 503.
