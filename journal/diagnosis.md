# Showing what is wrong, and where

With one disk at 10 operations a second, or one node paused for 300 ms of every 400, release 0.3.0 showed a healthy cluster.
A failing join never stayed blocked, and a healthy one advised accepting data loss. The alternatives below were rejected by
reasoning; only the chosen designs were built.

## Finding a slow node

| Option | Result |
|---|---|
| Compare the nodes' client p99 | Quorums hide a slow replica. In the system test, the only node with a p99 is the healthy coordinator. |
| Use the coordinators' hedge penalties | They say who is late but not why, and only under load. |
| Fixed thresholds alone | A saturated cluster would name every node. |
| **Each node measures its syncs, pauses and round trips, and status looks for outliers** | Chosen. The paused node read 70%, and a disk with 400 ms added read 304 ms against 1.5 ms; the buckets are coarse. |

Pauses are measured on a thread of their own, since a late timer on an event loop may only mean work. The other numbers
are differences of the existing metrics, so the request path is unchanged. The thresholds are estimates that no production
fleet has tested. Four saturated nodes on four cores, at a p99 of 154 ms, reported no problem in one run of 30 s.

## Cluster metrics without a poll per scrape

A poll per scrape is a million requests per interval at 1,000 nodes. Gossip alone misses a node that is UP and does not
vote, and gossiping health would end its quiet steady state. So two reporters per rack poll, and each poll carries the last
key count, which gives every node a `DBSIZE`. Callers share polls, which are 1 ms per member apart.

`simulate scale FULL_MONITORING`, mean bytes sent per node and second. Simulated nodes report no host measures or request
counts, so a real reply is some tens of bytes larger.

| Nodes | Without monitoring | With it | And 100 status requests a second at one node |
|---|---|---|---|
| 100, three seeds | 1,455-1,484 | 2,158-2,163 | 4,390-4,391 |
| 1,000, one seed | 1,314 | 1,920 | 2,164 |

A caller used to join a running poll. With background polls, `leave` would often have read a status from before its own
command and reported a cancellation, so a caller now waits for the next poll.

## Whether nodes can stop

Counting three owners per range is not enough. A write also needs a majority of the owners and pending nodes, so an owner and its receiver,
which are in one rack, cannot stop together. Enumerating the quorum rule gives one condition: at most one of a range's owners and receivers may be out.
`AvailabilityTest` stops the nodes after each check and compares the verdict with real writes.

Asking each owner for its pending nodes would be exact only for an instant, since a queued handoff can start at any time, and it would need a new message. The check instead
counts every target that lacks a range which another node of its rack votes on. The price is a needless refusal beside a dead joiner, until that is removed.

## Counting keys

An exact counter must follow expiry, range erasure and loaded tables, and survive crashes. RocksDB's estimate counts
overwrites and tombstones, and misses the log. Sampling random slots fails with hash tags, which may put every key in one slot.
`KeyCounter` visits every slot and extrapolates only inside it. With 30,000 keys under 1, 7 or 300 tags it is within 5% (simulated).
On four real nodes it read 844,018 for 844,136 keys, 20 s after a bulk load ended, but only a fifth of that after 4 s.

The first pacing waited 100 times as long as a sector took, at most 5 s, and made a quick pass whenever writes stopped. Nothing
bounded the number of those passes. Pacing by elapsed time also slowed the count most on a busy node, where that time is
queueing. Now each scan costs 25 ms of a budget that grows in real time and holds one pass, and a normal pass spends half of it.

That makes a pass take 14 minutes, so `SectorCounts` applies the change that the last three sectors agree on to the others, and
sectors are a quarter of their former size. Using only the latest sectors would have been simpler, but wrong for hash tags.

The trend at first needed an earlier count of the same sector, so in a new cluster the sectors that were counted before the load stayed at 0 for a whole
pass. A sector's first count is now compared with the first sectors of the process.

go-redis adds up `DBSIZE` over all nodes, and nothing on a connection tells its `ClusterClient` from its plain `Client`. A share for every client would match Redis Cluster,
but break each script that asks one node. So only that library gets the share, at the cost of its plain client.

One run each, on three nodes with 3 M keys and `--memory 512m` that share four cores of a busy machine. CPU is that of the scan
thread, from `/proc`; the control loop adds about a seventh.

| | Pacing by time | Budget and trend |
|---|---|---|
| CPU, idle | 1.3% | 0.17% |
| CPU, one write every 12 s | 14.5% | 0.46-0.73%, with the saved budget already spent |
| `DBSIZE` after loading 3 M keys | 12% after 12 s, 99% after 32 s (an import) | 99% after 12 s (a restore) |
| Estimate after `bench` has written 100,000 keys to `demo` | 7,931 | 100,921 |

## Blocked moves

An aborted handoff waits in the queue and is offered again, and each change of cause restarted the timer. The protocol
also reads that timer, so it stays, and aborts are counted beside it. The first version took the age from the
start of the move, which each abort also resets by recording a new entry. A test with a full disk passed all the same; one
that drops the bulk lane showed the mistake.

A node's problem shows only its oldest blocked move. After a reboot with two replicas down, that could be a range that had lost
both witnesses, which hid the `confirm-disk` that would have restored the others. The command now has a check of its own.
