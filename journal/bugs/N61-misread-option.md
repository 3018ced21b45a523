# N61. One misread bit changed a job's options

Found by a developer, while fixing or checking other bugs.

## How it showed
With one bit flipped in one read of the upload, a job named "as it was sent" was accepted as "as ht was sent". It could as well have been its tolerance.

## Cause
The upload was checked against its checksum in one read, and its line of options was taken from another. The tensors have checksums of their own, but
for them one bad read gave a final 400.

## Fix
The line that was taken is checked, with the rest of the upload, against the checksum; a mismatch gives 503. An archive is refused only if unpacking it fails twice, and its file is still there.

## Test
`test_one_misread_bit_neither_refuses_a_job_nor_changes_its_options`, which flips a bit in each of the first 12 reads.

## Cost
An upload with options is read once more, and one that is refused is unpacked twice.
