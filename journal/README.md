# Journal

Each entry records one design decision: the problem, the options with their numbers, the failures, and the choice. Entries describe the
release of their time; [the manual](../README.md) describes the present one. [bugs/](bugs) has the cause, fix and tests of each bug, and [open bugs](open-bugs.md) the leads and attempts on the rest.

## Membership and ownership

- [Gossip digests](gossip-digests.md)
- [1,000 processes with independent tokens](independent-tokens-at-scale.md)
- [Failure detection](failure-detection.md)
- [One table of evidence on peers](peer-table.md)
- [One identity per node, one cluster per node](identity.md)
- [Changing addresses, and what ready means](addresses-and-readiness.md)
- [Token allocation](token-allocation.md)
- [Replica groups](replica-groups.md)
- [Ownership: descriptors against timed waits and against a consensus log](ownership.md)
- [The ownership protocol in full](ownership-specification.md)
- [A restart proves its disk, or asks both witnesses](restart-proof.md)
- [The feature level](feature-level.md)
- [The upgrade to feature level 5](upgrade-to-level-5.md)

## Reads and writes

- [SETNEWER, expiry and SCAN on an ABD register](setnewer-and-expiry.md)
- [Cluster time](cluster-time.md)
- [Conditional writes: a promise per key](conditional-writes.md)
- [Storing promises](promise-storage.md)
- [Promises in transfers, repair and purging](promises-in-repair.md)
- [Forwarding the requests of a contended key](forwarding.md)
- [The record of a hash](hash-record.md)
- [Imports and restores as proposals](jobs-on-proposals.md)
- [Writes of a job that has ended](ended-jobs.md)
- [Hedging and deadlines](hedging.md)
- [Failing at once without a majority](known-outages.md)
- [Wrong answers that no server can prevent](limits-of-any-server.md)

## Clients and the proxy

- [Client protocol](client-protocol.md)
- [A client port without allocation, and its flow control](client-port.md)
- [One executor for all data commands](command-executor.md)
- [Order and limits on the client port](client-limits.md)
- [Never wait for memory that only a client can free](slow-clients.md)
- [Charging memory by what is allocated](memory-accounting.md)
- [A node that falls behind](overload.md)
- [A port for cluster clients](cluster-port.md)
- [Redirects and the order of writes](redirects.md)
- [Commands on several slots during redirects](multi-slot-commands.md)
- [Slots that follow fitness](slot-shares.md)
- [Scanning one hash tag](hash-tag-scans.md)
- [A proxy that coordinates](proxy.md)
- [Faults through proxies](faults-through-proxies.md)
- [Importing from a running Redis](import-from-redis.md)

## Storage

- [The storage engine](storage-engine.md)
- [A log larger than memory](log-larger-than-memory.md)
- [Hot keys beyond the log](beyond-the-log.md)
- [Space and memory of large tables](large-tables.md)
- [Requests for keys that are only in the tables](uncached-requests.md)
- [Stalls on a disk](disk-stalls.md)
- [Torn writes and damaged metadata](torn-writes.md)
- [Full disks](full-disk.md)
- [A bad block costs only its tokens](bad-blocks.md)
- [Purging tombstones by rounds of all three replicas](tombstones.md)
- [Purging as fast as keys expire](purge-rate.md)
- [Leads on storage that showed no bug](storage-leads-of-0.6.0.md)

## Healing, repair and transfers

- [Automatic healing](healing.md)
- [Healing, as an operator sees it](healing-for-operators.md)
- [Repair: change cursors, with block hashes as the fallback](repair.md)
- [Streaming](streaming.md)
- [Moving a node as files](transfers.md)
- [Moving a range as files](range-exports.md)
- [Pacing background work](pacing.md)
- [Moves under load](moves-under-load.md)

## Operations

- [The operator interface](operator-interface.md)
- [Restarting a rack at a time](rack-restarts.md)
- [Showing what is wrong, and where](diagnosis.md)
- [Hot keys and the slow log](hot-keys-and-slow-log.md)
- [A log that nobody reads](blocked-log.md)
- [Rotating credentials](credential-rotation.md)
- [Backup and restore](backup.md)

## Speed

- [Speed of the request path](request-path-speed.md)
- [Where the time goes](where-the-time-goes.md)
- [Batched rounds and flow control](batched-rounds.md)
- [The cost of a commit and of a read](commit-cost.md)
- [Kernel time in the transport](transport.md)
- [Direct socket calls](direct-sockets.md)
- [Thread placement](thread-placement.md)
- [The collector: G1 instead of ZGC](collector.md)
- [Allocation instead of pools](allocation.md)
- [CPU time under a light load](light-load.md)
- [Other workloads on the batched path](other-workloads.md)
- [Several windows on one disk or link](shared-bottlenecks.md)
- [Tail latency through failures](tail-latency.md)
- [Latency while a node is down, returns or is slow](restart-latency.md)
- [The cost of a cold process](cold-process.md)
- [The cost of a start, and of an idle node](start-and-idle-cost.md)

## Measurements and comparisons

- [The baseline](baseline.md)
- [The runs behind the published figures](measurements.md)
- [What the fixes after 0.7.0 cost](cost-of-the-fixes-after-0.7.0.md)
- [The load generator](load-generator.md)
- [Twice Valkey's rate: what was reached](twice-valkey.md)
- [Tuning Valkey for the comparison](valkey-comparison.md)
- [A fair opponent](cassandra-comparison.md)
- [The fleet's load through failures, locally and on real machines](fleet-on-real-machines.md)

## Testing and structure

- [Deterministic simulation](simulator.md)
- [A simulated year, and 3,000 nodes](simulated-year.md)
- [The history checker](history-checker.md)
- [Checking conditional writes](checking-conditional-writes.md)
- [Fault testing on real processes](fault-testing.md)
- [Audit of the promises](promise-audit.md)
- [The faults of 0.4.0, and their tests](faults-of-0.4.0.md)
- [The scripts of earlier bugs, run against 0.7.0](scripts-of-fixed-bugs.md)
- [Contradictions between the pages of 0.5.0](contradictions.md)
- [Threads, transport and start-up](node-structure.md)
- [What 0.5.0 simplified, and what it left](simplification.md)
