# T9: commands exited 0 without their effect or their output

Found by a model tester of the operator's tools.

**Symptom.** `tessaline set token -hQ3v_9` printed the usage, stored nothing and exited 0; `del` did the same. `get`, `status` and
`inspect` exited 0 when their output went to a full disk.

**Cause.** picocli read the value as the clustered short option `-h`, and a help request suppresses every parse error. Separately,
`System.out` never throws, and nothing called `checkError`.

**Fix.** Short options are not clustered. That leaves a value of exactly `-h` or `--help`, so help beside an operand is now a usage
error, whose message names `--`. `Main` turns exit code 0 into 1 if standard output has failed, for every command at once.

**Cost.** `tessaline set KEY --help` exits 2 instead of printing help. A command whose reader closes the pipe early exits 1.

**Test.** `ExitCodeIT.operandThatLooksLikeHelpIsAUsageError` and `unwritableOutputIsAFailure`.
