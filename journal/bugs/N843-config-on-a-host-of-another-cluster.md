# N843. On a host of another cluster, `--config` acted on that one

Found by a tester.

## How it showed

While attacking the fix of [N752](N752-config-and-a-moved-founder.md). Two clusters shared their certificates and the path of `data`, and a founder of the first had moved to the second. On that host, `result` with the first's file printed the second's number, and `delete` removed its job.

## Cause

The command believed the stamp in `data` alone.

## Fix

It also asks the file's `voters`. If they show another cluster, it stops and says so. So do `recover` and `doctor`, with which a second tester had recovered the wrong ledger in the same way, and on a host restored from before its cluster was founded anew. While the first cluster's founders are all off nothing shows it, which is N752's remainder.

That at first refused commands on a host of the right cluster, as a third tester showed: it ignored the `contacts`, and broke a tie by chance, even for `recover`. If the file fits both clusters, a command now goes by `data`, and `recover` stops on any host.

## Test

`test_nor_do_they_go_by_the_data_of_a_host_that_has_moved` and `test_if_the_file_fits_both_they_go_by_the_data_but_recover_stops`

## Cost

One round of small requests for each such command, which takes 2 s if a founder or a contact is silent.
