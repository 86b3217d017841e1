# A TLS client that stalled within a record was never disconnected

**Found by** a model tester of guards. 0.7.0 has it.

**How it showed.** A client sent half of an 8 KB `SET`, and was still connected after 90 s.

**Cause.** The check for stalls saw only decrypted input, and Netty's handler passes on nothing of an incomplete record.

**Fix.** `TlsRecordTracker` follows the record headers ahead of that handler. An incomplete record counts as an incomplete command, and any ciphertext as progress, so a slow upload no longer looks stalled.

**Rejected.** Counting ciphertext without plaintext as a stall. A complete key update has none, so an idle client would be closed.

**Cost.** Five bytes are read per record.

**Test.** `TlsRecordTrackerTest`. The disconnect itself takes 60 s, and was checked once on real processes.
