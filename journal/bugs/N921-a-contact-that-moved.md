# N921. One contact that had moved outweighed five voters

Found by a tester.

## How it showed

While attacking the last part of [N843](N843-config-on-a-host-of-another-cluster.md). Two clusters shared their certificates and the path of `data`, and one of the first's `contacts` had moved to the second. On any host of the second, with the first's file, `result` printed the second's number and `delete` removed its job, though all the first's voters answered.

## Cause

That fix caused it. A command went by `data` if anything in the file fitted that cluster, however much better another fitted.

## Fix

It goes by `data` only if no other cluster fits the file better, by the rule that a new node uses; or if just one of the file's addresses answers for another cluster, and several for this. That rule alone was tried first, and failed N843's test: it refused a file whose five `contacts` were all right. Letting any majority of the addresses decide was tried next, and a second tester broke that with six moved contacts.

## Test

`test_but_one_contact_that_has_moved_does_not_outweigh_the_voters`, `test_nor_do_more_of_them_than_there_are_voters`

## Cost

If several of a file's voters have founded another cluster together, commands with that file may be refused on the first one's hosts too. Bring the file up to date.
