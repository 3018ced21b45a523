# N836. A boolean in a file counted as its byte

Found by a tester.

## How it showed

`harrow run` gave 1020, "bounded", for the sum of four booleans that Pillow had made.

## Cause

numpy takes any byte but 0 for True, and saves it as it is. The reader took booleans for unsigned bytes.

## Fix

Any byte but 0 is 1.

## Test

`test_any_byte_but_zero_is_true`

## Cost

None.
