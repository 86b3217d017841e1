# H21: a node ignored SIGTERM while its `--listen` name did not resolve

Found by a model tester of the operator's tools.

**Symptom.** With credentials and a `--listen` name without a record, only SIGKILL ended the process.

**Cause.** The lookup is retried without end. It ran on the main thread after the shutdown hook was installed, and the hook waits for that thread.

**Fix.** `NodeProcess` runs the lookup on another thread, and waits for it or for the signal. Resolving before the hook is
installed would also end the process, but with code 143, which supervisors count as a failure.

**Test.** `ExitCodeIT.nodeStopsWhileItsListenNameDoesNotResolve`.
