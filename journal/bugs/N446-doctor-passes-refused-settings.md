# N446. The doctor passed settings that a node refused

Found by a tester.

## How it showed

It said that "a node would start with them" for another node's folder, an address that was twice among the voters, a log that could not be written, and a port too high for etcd.

## Cause

A node checked those only after it had taken its folder, in code that the doctor does not run.

## Fix

The doctor makes those checks too, and changes nothing by them. A tester then found that it misjudged a log beneath a plain file, behind a dangling link, or in a data folder that was spelt otherwise. Those are mended too, and so is a false fault for `/dev/stderr` that this brought, which another tester found.

## Test

`test_the_doctor_finds_the_settings_that_a_node_refuses`.

## Cost

None.
