# N1884. `harrow recover` was refused for a quorum that had just gone

Found by an independent test. Just after three voters had died, it said "the ledger has a quorum".

**Cause.** A member reports that it serves for up to 10 s after a quorum has confirmed a read.

**Fix.** If one says so while no majority of the voters is found running, the command asks once more after those 10 s. It does not poll, since that could catch a sound ledger in an election.

**Test.** `test_recover_is_not_refused_just_after_three_voters_have_died`.

**Cost.** Those 10 s, also before a refusal on a host that reaches only a minority of the voters.

## A lead that did not repeat

The same test saw `recover` exit with 1 after a restart of the whole cluster, with nothing lost. Seven tries with ten nodes all gave 0: after SIGKILL or SIGTERM, restarted at once or 1.5 s apart, and with voters lost before or after the restart.
They show a likely cause. When the nodes came back one by one, the pledge fell to 0 copies for two seconds. Voters that are destroyed just then may have confirmed changes alone, so that doubt is right ([N1283](N1283-what-only-the-voters-confirmed.md)).
