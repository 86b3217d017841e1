# Reads of available keys failed behind refused writes

**Found by** a model tester of healing. 0.7.0 has it.

**How it showed.** With both nodes of a handoff down, a pipeline of 150 `SET`s and 150 `GET`s got `NOQUORUM` for every `GET`, although two replicas voted.

**Cause.** A read may have to write back, so failing stores counted towards its deadline behind any timeout of its connection. The refused writes used all of it.

**Fix.** While only stores fail, that wait counts only behind the timeout of another read.

**Rejected.** A minimal deadline for each read. A long pipeline of reads that all must write back would then take that long per window.

**Cost.** Behind failed writes, reads that must write back get their error after two timeouts instead of one.

**Test.** `LateCommandTest.readIsServedBehindAWriteThatTimesOutWhileOnlyStoresFail`.
