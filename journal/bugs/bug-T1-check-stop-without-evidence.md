# T1: `check-stop` said "Safe" beside a replica that only answered datagrams

**Found by** model testers of the operator's tools and of storage. With a hung disk, blocked TCP or a cut link at another replica, `check-stop` exited 0, and the
stop then failed every write. `status` went on to say "available".

**Cause.** A member counted as a working replica if it answered the status poll over UDP and no write of its disk had failed yet.

**Fix.** `ReplicaVerifier` decides, and `Availability` is the one place that turns its faults into ranges for `status`, `check-stop`, the problems and the metrics.
After the poll it probes the participants of every range that lacks a replica, is about to lose one, or has a member with a symptom (a stalled sync, a silent peer,
failing requests). Each must, within the request timeout, drain its data loops, sync an empty log frame, and get an answer over TCP from its partners in the other
racks. One ping per rack carries 16 KiB. Whatever is not proved is a fault, which the refusal names. A range needs two working owners that reach each other.

The probe is a new message, so it goes only to members whose health report shows support for feature level 4; it need not wait for the cluster's level.
For an older member, the link is probed from the other end, and its own report of stalled syncs and silent peers stands in for the rest.
A model tester of the fixes found two errors there (T18, T19). One silent peer in such a report counted against all links to older members, so `status` reported an outage for one cut link; now
only the named peers count. And an older member that the probe missed still counted as reaching its older partners; now it does not.

**Rejected.** Continuous probes would make an idle node sync for ever, and would still be seconds old. Probing every member in every poll costs 16,000 pings at 1,000 nodes.
Counting a member as out because one peer misses it would report an outage for one cut link, which every request survives.

**Limits.** For `status`, a member probes at most 32 partners, which is all of them with replica groups, and a sample with independent tokens in a large cluster. A node that only coordinates a range needs two of its
owners too (T20, found by a model tester of the fixes). `check-stop` probes those links from every member that keeps running, to every participant of the stopping ranges, in requests of 32 peers.
At first it did so only in clusters of up to 32. The requests are spread over 5 ms per member, because peer TLS handshakes run on the control loop: a node then gets about 200 new connections per second.
A hung disk of an idle member of an earlier release is not noticed, nor its cut link to a group that it only coordinates. That release has no probe, and its only requests that sync change records, purge bounds or descriptors.
Refusing beside every old member would bring H48 back for upgraded nodes, and would not protect the upgrade loop, which asks each node while it still runs the old release. `status` probes nothing in a cluster without any symptom.

**Cost.** While a replica is missing, each poll costs its partners one sync and a few pings. A poll that meets a fault takes 1.8 s longer.
`check-stop` takes 5 ms longer per member, which is 2 s at 400, and other polls of that node wait for it. It costs every member one sync. Computed for 400 members, one node's check needs 1,200 links,
and a whole rack's 106,000, whose connections close after two idle minutes. In the simulator, a rack of 399 members used 106,134 links and was approved in 2.0 s; with one of them cut, it was refused in 3.6 s.
That is about 530 sockets per node, fewer than its data connections to all peers. That size was not run on real processes, so the cost of its TLS handshakes is unknown. A late handshake can only cause a refusal.

**Tests.** `AvailabilityTest`: the new conditions of `stopIsSafeExactlyIfEveryWriteThenSucceeds`, `replicaThatOnlyAnswersDatagramsCountsInNoQuorum`, `everyStepOfAnUpgradeIsSafe`,
`cutLinkBetweenOldMembersMakesNoKeyUnavailable`, `oldMemberThatAProbeMissesProvesNoLink`, `stopIsUnsafeIfAnyCoordinatorWouldLoseItsQuorum`.
`stopInALargeClusterIsUnsafeIfAnyCoordinatorWouldLoseItsQuorum` and `stopOfOneNodeOfALargeClusterNeedsOnlyTheLinksToItsGroup` failed with the limit of 32. `stopIsUnsafeBesideTheHungDiskOfAnIdleOldMember` is expected to fail.

**T25, a regression of the probe at any size,** found by a model tester of the fixes. Concurrent requests share a poll, which skipped the links of every node that any of them named. It now skips only the nodes that all name.
`requestAboutACoordinatorDoesNotHideItsCutLinkFromAnother` failed before.
