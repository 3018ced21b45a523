# N940. The configuration file was misread without a word

Found by a tester.

## How it showed

- `host = "rack#0"`, `"rack#1"` and `"rack#2"` were all one host, so 1 of 60 results had its three copies in one rack. `data = "/srv/disk#1"` became a relative path.
- Of a setting that was given twice, the first counted. With `rejoin = true` appended to the sample, five emptied founders founded a second cluster.
- A list on several lines was refused.
- The doctor passed all but the last, and also a file without `voters`, and an address to listen on that the host lacks.

## Cause

CLI11's reader cuts a line at `#` before it looks at quotes, and knows few of TOML's forms. An option that had a value kept it, also one from the same file. The doctor left out the settings if `voters` was not given, and never tried the address.

## Fix

`cli/arguments/toml.h` reads TOML's strings, numbers and lists, and still takes words without quotes. Broken syntax and a second line for a setting are refused, with the line's number. With `--config` the doctor always checks the settings, and it tries the address.

That reader at first turned `id = 1_12` into `112`, and still cut an unquoted `rack#1`, as a second tester found. A word is now a number only for a setting that takes one, and a `#` that touches any other word is refused.

## Test

`Toml.*`, and in `tests/test_operating.py` `test_a_quoted_value_may_hold_a_hash`, `test_a_word_is_a_number_only_where_one_is_meant`, `test_a_setting_that_is_given_twice_is_refused` and `test_the_doctor_finds_a_missing_setting_and_an_address_that_the_host_lacks`.
The tester's nine nodes now keep no result in one rack. Some 14,000 random valid files were read as Python's `tomllib` reads them, except that a string of several lines keeps its carriage returns, as TOML allows.

## Cost

A file that gives a setting twice, or has a stray quote or backslash, no longer starts a node. Run the new `harrow doctor --config FILE` before an upgrade.
A value that was cut at a `#` now means what it says: a node whose `data` had one must have its folder moved there first, or it starts empty.
