# Bugs in membership, and at scale

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Simulator, 24 nodes | 120 false DOWN verdicts just after a partition healed | Nodes that had joined on the far side were unknown, hence unsuspected, so their stale accusations counted | A new member's accusations count only after 4 s |
| Simulator, random schedule | A node that had left stayed LEAVING for ever | It exited once a peer held LEFT in memory; then every node lost power | The peer sends its receipt only once the state is on disk |
| Demo restarted on other ports | Members never reconnected | Members gossiped only with stored addresses | Gossip also tries the seeds |
| 1,000 real processes | Every 15 s or so, some healthy node saw all others as DOWN for a second or more | Observers must be on other hosts, so a few nodes observe nobody. They heard only random gossip, and a 5 s gap looked like isolation. In the simulator each node has its own host, so each has a subject | After 2 s without a message, heartbeats ask for a reply |
| 1,000 real processes | 30,920 DOWN verdicts during cluster creation | Founders start over about 15 s, and the early ones accused the late ones | A new process allows 1 s per 50 members for first heartbeats |
| 1,000 real processes, and the simulator | After a rack restart, about 300 nodes were still not ready a minute later, and many were DOWN | Each finished transfer recomputed the order of about 500 others: 96% of the CPU time in the simulator | That ordering was removed from the transfer scheduler |
| 1,000 real processes | After that fix, a restarted rack still did not recover | Each node asked 500 peers at once and repeated about 1,500 requests a second, answered or not | `RestartAdmission` limits it to 32 witnesses at a time, and accepted records are refreshed slowly. One sampled node had sent 4.8 KB of control traffic per restarted range before, and 0.8 KB after |
| 1,000 real processes | The rack then advanced steadily, and stalled for 50 s at about 90% | Outgoing connections were bound to the listen address first, which reserves an ephemeral port for all destinations. 17 nodes with 1,000 connections each exhausted a host's 16,384 | Only loopback aliases are bound. The rack now votes again in 66-71 s. This fix was not measured without the previous one |
| Five simulated years | Idle nodes sent 6 messages a second on TCP, so their connections never closed | After a replacement, repair never returned to datagram probes for some peers | Fixed in repair; the scenario requires zero such messages |
| Allocation experiment | One node at 1.5 times the mean after leaves | See token-allocation.md | |
| Random schedules (seed 92239 at fe18495) | A clean restart was judged stale, and dropped its roles | After an undetected rollback the node had reused a generation. Its entry won the tie by hash, so it never raised the generation, and peers kept the higher log position of the earlier process | A peer refuses such an entry from its node, and sends back the one that it holds |
| Random schedules (seed 88964 at fe18495) | A joiner failed a request in its first second | Its entry equalled the stored one, so it neither pushed it nor sped up its rounds, and did not yet know the range's new owners | The first entry is always pushed |

A restart of all 1,000 nodes happened once, by accident. Requests succeeded again after about 110 s, but nearly all nodes
were still not ready after 70 s and the end was not recorded. A range with a DOWN witness bypasses `RestartAdmission`,
which may matter there. That case needs a proper measurement.
