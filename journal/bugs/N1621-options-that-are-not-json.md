# N1621. An array as `atol` raised an error about JSON

Found by an independent test of the clients. A complex number, a fraction or a long double did the same in any option, and so did a `path` of numpy's integers. The error named no option.

## Cause

Options went to `json.dumps` as they were. The cluster's client had its own copy of that step, which knew infinity only as a `tolerance`.

## Fix

`options_json` serves both. It takes any real number, and refuses anything else by the option's name. A job has one `atol`, so an array is refused.

## Test

`test_an_option_is_any_kind_of_number_or_is_refused_by_name`.

## Cost

None.
