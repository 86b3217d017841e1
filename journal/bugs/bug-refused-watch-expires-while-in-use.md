# A refused `WATCH` expired although its caller was using the key

**Found by** a model tester of the fixes to abandoned watches, in one probe. No release has it.

**How it showed.** `WATCH a`, 5 s, a refused `WATCH b`, `GET b`, and 5 s later a block on `b` ran unguarded. The caller had to ignore the error.

**Cause.** A failed watch ends after 5 s unless its key is used, but the connection still held `a` as that key.

**Fix.** After a refused further key, any command counts as a use.

**Cost.** On a pooled connection, one later block without a `WATCH` can get `EXECABORT`.

**Test.** `AbandonedWatchTest.blockFailsIfItsCallerHasReadTheKeyOfARefusedWatch`.
