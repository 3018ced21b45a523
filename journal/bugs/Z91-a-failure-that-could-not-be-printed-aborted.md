# Z91: a command aborted if it could not print its failure

The address sanitizer reported an abort in `print_failure`, after a test had been interrupted and the command's standard error had lost its reader. `fmt::print` throws when it cannot write, and it was called from the last handlers in `main`.
So `harrow run absent.npz 2> /dev/full` ended with 134 in place of 2. Format 8 has the same code.

Those handlers now ignore a failure to print, and return the exit code. `print_failure` itself still throws: it also prints warnings, such as those of a backup, and a command that lost one should not succeed.

Test: `test_a_failure_keeps_its_exit_code_if_its_sentence_cannot_be_written`.
