# N911. A voter that reached only the ledger kept its vote

Found by a tester.

## How it showed

One voter's own port was cut both ways, while those of its etcd stayed open. It lost the lead within 16 s, but was not replaced in 125 s. Nothing was lost.

## Cause

The membership manager counted a node as failed only if it had no lease. This one renewed its lease through etcd's ports, and its member was sound.

## Fix

At each audit the manager already calls the voters' nodes. One that has missed every call for 60 s, while most of the others answered, now counts as failed. After a first miss a call may take 5 s, so that a slow node is not taken for one.
Its successor votes before it is removed, so a wrong finding costs no vote.

## Test

`SilentNodesTest` has the rule. No test in CI shows it on real processes, since that takes up to two minutes. By hand, on seven nodes behind a firewall, one voter was replaced 98 s after its cut, and two at once after 91 s.

## Cost

While a voter's node is silent, one round of the manager in every 30 s takes 5 s in place of 1 s.

## What failed

At first six voters were then listed until the cut healed, since a node that reaches no other cannot learn that its member was removed. The manager now takes back its mark.
