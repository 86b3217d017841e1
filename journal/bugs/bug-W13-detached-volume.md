# W13: a process whose volume was detached served stale reads

**Found by** a model tester of the core.

**How it showed.** A cut-off node's volume was detached by force, attached to another machine and confirmed there. The former process kept running, answered queries from memory, and
with one other replica returned 200 of 200 old values. It also kept renewing its restart proof, so a snapshot from the time of the detach later started as proved.

**Cause.** `confirm-disk` waits until the proofs of ended processes have lapsed. A running process had no lease, and renewed its proof whether or not the disk answered.

**Fix.** `DiskLease` makes a synced write to the open file `LEASE` every second, and renews itself and the proof as of the start of a write that has succeeded. Each read checks both clocks
against the lease, since a timer would fire too late after a pause. A read that finds it lapsed waits up to 2 s for the next probe, so a pause or a clock jump fails no request.
A write shows only that the volume is attached now. So the probe also reads back the id of this opening, and if another process has replaced it, storage refuses everything until a restart.

**Cost.** One write and one read of 4 KiB per second, and two clock readings per read; the effect on throughput was not measured. A node whose disk has taken no write for 30 s no longer votes on reads. A full disk still does.
During a rolling upgrade, nodes of earlier releases have no lease.

**Tests.** `DiskProofTest.processWhoseWritesFailDoesNotRenewItsProof` failed before the fix. `DiskLeaseTest` needs the lease's clock, and failed with the check of its age removed.
