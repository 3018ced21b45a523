# Z70. A network's file was empty while it was open

**Fixed,** before any release. It came with the client's own writer of `.npz` files.

A program wrote a network with `Network.write(file)`, and gave the file's name to `harrow run` before closing it. With a5aaf695 that worked. Now the command said that the entry `network` was missing.

numpy's writer flushes the file at its end, and ours did not. The client's own calls flush by themselves, so no test had noticed. The writer now flushes.

Test: `test_another_program_can_read_a_file_that_is_still_open`.
