# The cost of a start, and of an idle node

## Problem

1,000 processes of 0.4.0 on 51 hosts of 4 cores took 68-73 s to restart after a power loss, with about 3 DOWN verdicts per node.
An idle node used 4.5% of a core. The targets were 45 s, none, and 1.5%. Each node has a fifth of a core, so a restart takes
five times the CPU time of one start.

## Wrong guess

Eight classes polled peers, and we expected them to be the idle cost. A profile of nine idle local nodes showed otherwise:

| Work | Share |
|---|---|
| The control loop's selector and timers, at 77 wake-ups per second | 19% |
| Continuous repair, four probes per second with nothing written | 14% |
| The compiler | 11% |
| `PauseMeter`, 40 wake-ups per second | 9% |
| Answering the health poll, which recomputed ranges and formatted an unused message | 7% |
| Clock sampling, and sending the round-trip pings | 3% |

Five of the eight send nothing in a stable cluster. Code that runs once per second is interpreted and runs on cold caches, so a
wake-up of the control loop costs about 300 µs. So only the polls that overlapped were merged: `PeerStatusExchange` serves round
trips and voters, and a full disk is a flag in the range report. Moving the feature level into gossip would save nothing.

## Changes

Local figures are single runs of nine nodes on a busy host, six of which are health reporters. Only the rows are measured separately.

| Change | CPU of a start | Idle CPU |
|---|---|---|
| Before, locally | 4.5 s | 3.4% |
| Timers that back off while idle; cached ranges, digests and clock peers | 4.5 s | 2.3% |
| That, with C1 compiling after 30 calls instead of 200 | 4.6 s | 1.9% |
| That, with the ahead-of-time class cache instead | 3.3 s | 2.2% |
| 1,000 processes with all of those, and `PredecessorCheck` asking 20 members instead of all | 5.6 s; ready after 32 s | 1.72% |
| The same, with fewer lookups of host names | ready after 33 s and 32 s | 1.34% and 1.37% |

The last row came from a profile on the real hosts, and loopback addresses had hidden it. Gossip and clock readings go to random members,
so nearly every datagram found its peer's records expired. And a peer's first datagram came before the first lookup, which
caused a TCP probe of an address that was in DNS all along. Records are now shared per host, and a datagram from a recorded address
postpones the lookup.

The DOWN verdicts had two possible causes, and both were removed without measuring them apart. An observer ignored the heartbeats of a
restarted subject until gossip reported the new process, and so accused the old one. And the grace period of a large cluster's start
ended for each subject as soon as its restart became known.

In the first restart of the last row, the launcher of one host began 10 s late. Its 20 nodes were ready 34 s after the common start, and
used 2.7% in their idle step, which overlapped with the test's reads and writes.

## Left

After a restart a node has about 170 connections, against 14 after `init`. The likely cause is `OwnerLocator`, which asks the
next nodes clockwise for every range once a slow witness has been silent for a second.

## Blocked UDP

With UDP dropped, every node saw the others as DOWN, although requests succeeded. Carrying datagrams over TCP as a fallback would
give each node a connection to every member, and was not built. The status exchange uses TCP anyway, so it now also asks DOWN peers. One that
answers counts for readiness, makes the status poll use TCP, and is reported as `UDP_BLOCKED`.
