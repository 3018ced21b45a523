# N789. A stray comma in `HARROW_ADDRESS` broke the clients

Found by a tester.

## How it showed

With a comma at the end, Python raised KeyError.

## Cause

The empty text after it was taken for an address.

## Fix

Both clients drop empty entries of the variable, and spaces around the others.

## Test

`test_a_list_of_addresses_may_have_spaces_and_stray_commas` in `tests/test_command_line.py`.

## Cost

None.
