# N24. A manager that could not pass its audit kept the lead for as long as there was a learner

Found by a developer, while fixing or checking other bugs.

## How it showed

By reading. It was not seen on real processes.

## Cause

A promotion needs an audit that shows the leader right. A manager that keeps failing hands over, but never did during a join. So if the fault was its own, and began after the learner was added, the join never ended, and no other voter was replaced.

## Fix

During a join it hands over after 90 s of failure, unless the learner may still be receiving the database. The next manager goes on with the same learner.

## Test

`MembershipRulesTest.AManagerThatCannotFinishAJoinHandsOverInTheEnd`.

## Cost

One election, if a repair that has met a failure is not done 90 s later.

Checked independently of the code: its test fails with the rule switched off.
