# E10: thousands of busy TLS connections ended a node

**Found by** a model tester of clients. 0.5.0 has it too.

**How it showed.** 9,000 TLS connections each sent one pipeline of 100 `SET`s of 500 bytes. The node exited with `OutOfMemoryError` at its limit of 384 MiB of direct memory. Without TLS, all were answered.

**Cause.** That limit relies on small reads, of 4 KiB at this many connections. But the client chooses the size of a TLS record, up to 16 KiB. A waiting connection holds one decrypted record, and a receive buffer that has grown to 32 KiB.

**Fix.** With `--tls-cert-file`, the launcher raises the limit by 64 KiB for each of `--max-clients`.

**Not built.** Shrinking the receive buffer of a waiting connection would halve its memory. It would not bound partial records or unread replies, so the higher limit would still be needed.

**Cost.** In that case a node takes up to 625 MiB more, which the manual adds to the allowance for containers. The memory is not reserved.

**Test.** `LauncherTest.directMemoryHasRoomForTheRecordsOfAllTlsClients`, whose five TLS cases failed before the fix.

On a quiet host the original case passed with and without the fix. So it was repeated with a node of 512m that was paused while the clients sent. That node exited with 70 before the fix.
After it, all 9,000 pipelines were answered, at a peak resident size of 1,119 MiB.
