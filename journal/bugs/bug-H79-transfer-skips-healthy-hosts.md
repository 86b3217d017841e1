# H79: `export` and `import` gave up after two frozen hosts

Found by a model tester of import and export: both exited with 1 although healthy hosts were listed. 0.5.0 has it too.

**Cause.** A host gets 30 s to answer, and the commands retried for 60 s without progress.

**Fix.** They fail only once every host has also failed since the last progress.

**Cost.** If no host answers, the error comes after 30 s per host. Each connection still waits 30 s for each frozen host that it meets.

**Tests.** Both tests of `RetryingPipelineTest` failed before the fix.
