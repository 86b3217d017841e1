# Restarting a rack at a time

## Problem

The manual restarted one node at a time. With a warm-up of up to 30 s each, 400 nodes take over three hours, and `check-stop` adds 5 ms per member to each step. Nodes of a rack share no range,
so a rack is the natural unit. But its check [probed from every running member to every replica](bugs/bug-T1-check-stop-without-evidence.md): 106,134 links at 399 simulated members, and
by computation 6 million at 3,000. The loop also used `curl -fs`, which hides the reason of a refusal, so it waited in silence.

## Options

| Option | Verdict |
|---|---|
| Probe only the replicas' links to their partners | It misses a coordinator whose firewall blocks one of the two remaining racks, which would then fail every request. |
| Probe only peers that a member already suspects | An idle member suspects nobody but the one peer per rack that it monitors. |
| A new random sample in each check | The loop repeats the check, so it would wait until a sample misses a fault that it has already found. |
| **A fixed sample of 32 for each coordinator** | Chosen. Consecutive members take consecutive samples, so each replica is probed by about as many coordinators. |
| A command that restarts the cluster | It would have to know the service manager and the remote shell. The shell loop has eight lines. |

`ProbePlan` holds the rule. Links between replicas are probed as before. Running replicas come first in a sample, since a link to a stopping node only shows that a coordinator already lacks a quorum.
Each request of a shared poll gets its own sample, so that a check of a rack does not dilute a concurrent check of one node. No message changed, so it works beside 0.6.0.

## Result

A rack's check needs about 32 links per running member, which is computed as 9,000 at 400 members and 65,000 at 3,000. Each replica then gets few connections, so the requests are spread over
at most 0.3 s instead of 2 s and 15 s. `AvailabilityTest` bounds the links at 210 simulated members, and finds a replica that only its own partner reaches in one rack.

**The price.** If the stopping nodes have more than 32 running partners, one cut link between a coordinator and a replica of another group can go unnoticed. During the stop, that coordinator then fails the keys
of that group. Up to 16 replica groups are still checked completely, and so is every rack of a cluster of up to 48 nodes. With independent tokens, a single node of a larger cluster already has more partners.

`MaintenanceIT` restarts the racks of six processes under a proxy and a cluster client, and `UpgradeIT` runs the manual's loop from 0.6.0. A rack of hundreds of real processes was not restarted in this way.

## What the test with Lettuce found

Two of the first four runs, on saturated CPUs, failed one call of Lettuce. Neither cause is special to racks.

- `Unable to connect`: the client had not yet used a node, which therefore ended its drain after a second. That is the known issue of idle cluster clients, so the test now connects first.
- `Connection closed`: peers dropped a stopping node from `CLUSTER NODES` at once, and Lettuce closes such a connection with its unanswered commands. `DrainingPeers` now keeps it listed, without slots, until its connection ends or for 8 s.
  Listing every stopped member would make each reload of Lettuce wait for machines that are off. The cause is inferred from that known behavior and the code; the failure was too rare to trace.
