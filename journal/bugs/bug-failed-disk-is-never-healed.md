# A node whose disk had died was never healed

**Found by** a model tester on deployments.

**How it showed.** The file system of a1 shut down, so all its I/O failed, but its process went on. After 20 healing delays a1 was still UP, every key had two copies, and the spare was idle.
`--replace` waited, `remove` advised `leave`, and `leave` failed with the I/O error. A frozen disk had the same effect, and a spare with a dead disk kept its rack from absorbing a dead node.

**Cause.** Healing and both commands need a member that is DOWN. Heartbeats do not touch the disk, and a member can ask to be replaced only after a write of its metadata.

**Fix.** `DiskWatchdog` ends the process with exit code 70, and without announcing a stop, once its disk has failed or hung for the healing delay, and for at least 30 s. It counts a refused write or an unreadable block unless the disk is full,
a lapsed lease, and a commit that does not end. The latter covers a `records/` volume of its own, which the lease does not probe. A later start fails or hangs on that disk, so the node is DOWN and is healed like a dead machine.
The watchdog counts its own checks, so a pause of the process is no failure. A revoked lease ends nothing, because a restart would take the volume from the other process.

**The first fix was incomplete.** A second model tester, on healing, made one block of the log refuse writes. A start does not write there, so the supervisor brought the node back within seconds, and the healing delay began anew each time.
`DiskFailureBackoff` now keeps the times of such exits beside the restart proof. From the second in a row, a start waits for 2, 4, 8 and at most 16 timeouts before it opens a port. The first exit delays nothing, so a storage outage of the whole site is not prolonged.

**Rejected.**

- Yielding by gossip, as a spare with a full disk does. A member's state must be durable before it spreads, and the commands would each need a second kind of subject.
- Dropping the heartbeats, and resuming when the disk does. Witnesses consent only if their TCP probes fail too, so the whole transport would have to go silent, while the node's clients stayed connected.
- A test write at the start. It misses a bad block just beyond the tail, and the tables.
- An exit code that the unit does not restart. Other supervisors ignore it, and a long outage of shared storage would leave every node down.
- Exiting at the first error. A storage outage can strike all racks at once, and nodes that stay up resume as soon as it ends.

**Cost.** The replacement begins after two delays, ten minutes by default, or after three if the node can still start. After a storage outage of over five minutes, the nodes need their supervisor to restart them, and have no restart proof.

**Two more gaps** came from that tester's leads. The empty frame with which storage retries can succeed between failed writes, and so restarted the count; a failure now ends only after 10 s without one.
And a node that gets SIGTERM while its disk fails no longer announces its stop, which would delay healing by an hour.

**Tests.** `IoErrorTest`, cases `FAILED_DISK` `HUNG_DISK` and `FAILED_DISK_THAT_TAKES_SMALL_WRITES`, and `DiskFailureBackoffTest`.
