# N532. The empty label could not be sliced, and bits in a dictionary were read by their keys

Found by a tester.

## How it showed

`sliced_indices=[""]` was refused on one machine. `amplitude(circuit, {0: 1, 1: 0})` gave the amplitude of 01.

## Cause

`--slice=` took the next flag for its value. Iterating a dictionary gives its keys.

## Fix

The empty label is a word of its own. A dictionary or a set of bits is refused, since bits are documented as a sequence.

## Test

`test_the_empty_label_can_be_sliced` and `test_bits_in_a_dictionary_are_not_read_by_their_keys`.

## Cost

None.
