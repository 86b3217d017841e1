# W3: SCAN omitted a live key beside an uncertain tombstone

**Found by** a model tester of client histories, on real processes.

**Symptom.** `GET` returned a value, a complete `SCAN` omitted the key, and `GET` returned the value again. A `DEL` that got `UNCERTAIN` had reached one replica.

**Cause.** A scan took a key as deleted if all copies that it saw were tombstones, even a single one, and wrote nothing back. In the same way it listed a key with two different values, of which the later could
be uncertain above a delete. It also ignored a pending node, which a read does not.

**Fix.** Headers decide a key only where a read needs no write-back: both are equal and no node is pending, or they are pending erasure. Every other key is read.

**Cost.** A scan reads the keys that are being written, and every key of a range while that is handed off, so it is slower there.

**Tests.** All of `UncertainWriteScanTest` failed before their fixes. The fix caused [H39](bug-H39-scan-of-large-values.md).
