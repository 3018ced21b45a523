# N960. A voter whose node could not call the others kept its vote

Found by a tester.

## How it showed

One voter's calls to the other nodes' ports were reset. It could be called, and its etcd went on working. It was not replaced in 121 s, in two runs; nor in 170 s when that was repeated, nor in 150 s when it led. Nothing was lost.

## Cause

The rule of [N911](N911-a-voter-whose-node-port-is-cut.md) asked only whether a node answers. And a leader whose own calls fail blames nobody, while its followers found it fit.

## Fix

Each follower's node already calls the leader's every second, and tells anyone who asks if that fails. The manager now counts such an answer as a missed call, under the same rule: 60 s on end, while most are sound.
A manager that has reached no other voter's node three times in a row answers that it is unfit. Three followers that reach each other then take the lead, as from any failed manager, and its successor replaces it.
So that both fit in 120 s, the manager calls every 5 s while no node is in doubt. No message has changed.

Two more things were mended. A node that is being drained, and may have been called safe to stop, is not given the vote of such a voter, whose member works. And a node that was replaced for this comes last among the candidates until the voters have been in order for three minutes.
At first it did so only until they were in order. A second tester found that two such nodes then passed a vote to and fro for good, though sound ones were spare.

## What was left at first

That tester also found that a leader which can still call one or two of the other voters keeps its vote, and with one the lead too. It blames nobody, since most seem faulty, and does not doubt itself, since some answer.
A follower is judged only by its calls to the leader. To judge each pair would take a new message, and to depose a leader for three late answers would move the lead on busy hosts. Neither was tried.
A third tester found that the next manager forgets who was replaced, and may give that node a vote again, so that five sound voters took 200 s. Never to forget would keep voters off a host for one old fault.

The manager now holds itself to the rule for any voter: it is unfit once it has missed most of the others for 60 s on end, which a busy host does not cause. One that reaches two replaces the other two.
A new manager that finds failed candidates in the ledger keeps them for the three minutes. `SilentNodesTest.AManagerThatReachesJustOneDoubtsItself` and `AndAlsoByTheNextManager` have the rules. Neither was tried on real processes.

## Test

`SilentNodesTest` has the rules, and `MembershipRulesTest` the drained node. No test in CI shows it on real processes, since that takes up to two minutes. By hand, on seven nodes behind a firewall:

| whose calls fail | replaced after |
|---|---|
| a follower's, reset | 73 s |
| the leader's, reset | 95 s |
| the leader's, dropped | 101 s |
| two followers', reset | 72 s |
| a follower's, and those to it, dropped | 76 s |

With five nodes there is no successor, and the voter stays. It was feared that the lead would then go round and round, but it did not move in 200 s, nor in 240 s with N911's fault.

## Cost

Five small calls every 5 s. If the only spare node has the same fault, the two may take each other's place about once a minute, and the lead may move as often; neither costs a vote.
