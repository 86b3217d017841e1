# Where the time goes

## Question

At the fleet's full load, how far is a cluster of separate machines from its hardware limit, what do its machines do meanwhile, and what breaks first above that load?
One 32-core machine serves about a quarter of the load, and has no network. The cluster has 57 servers, as in [the last such run](fleet-on-real-machines.md).
Its `MGET`s were split by node; these are not.

## Answer

**The cluster does not sustain 4.5 M requests/s on these machines: 0.8% of the requests fail without any fault.** It serves 3.4 M/s without a failure, a fifth of the network's limit.
Machines mostly wait. The failures come from replica groups with a member that loses vCPUs to steal, and unsplit `MGET`s spread the delay to the other groups.
The checker found no violation in 3.3 billion requests, and the read-back found no lost write.

## Setup

This is **one run** of commit `88d62c95`, at the full rate and with all 40 M hot keys, but without the fleet's 60 TB of cold data or its 400 machines.

- 57 servers and 5 joiners were virtual machines of 8 AMD EPYC vCPUs, with `--memory 8g` and otherwise default settings. They were not selected by steal time, unlike those of the last run.
- 32 generators of 4 vCPUs sent 1.5 M writes and 3 M Zipf reads per second, with values of 536 bytes on average. Half wrote with `SET`, and half with `SETNEWER` and an expiry. Each had its own hot keys.
- A fifth of the read keys were in `MGET`s across slots. Latency includes a mean wait of 7.5 ms for the generator's flush.
- The network is a user-space tunnel on the same vCPUs, with packets of up to 60,000 bytes. Speeds vary between machines and over time.
- The machine that died and the two that left were drawn at random. The first was cut off and then lost power, so its peers got no reset. It restarted 40 s later.

```sh
# On generator number INDEX, after a separate preload. Odd numbers add --setnewer-ttl 7200.
bin/tessaline bench --host HOSTS --keys 1250000 --first-key $((INDEX * 1250000)) --no-preload --rate 140625 --warm-up 20 --duration 410 \
  --mget-fraction 0.2 --flush-interval 15 --timeout 3 --json report-$INDEX.json
```

## The table

| | Load 40 M keys | Steady, 57 s | A machine is dead, 41 s | It returns, 78 s | Five join and two leave, 140 s | Read 40 M keys back |
|---|---|---|---|---|---|---|
| **Result** | 18.0 s | 4.45 M/s served | Requests to it fail for 10 s | 54 s to its full share | 140 s | 5.0 s |
| **[Limit](#the-limits)** | 5.1 s | 17.8 M/s | 4.5 s, a setting | 5.8 s | 5.5 s | 2.6 s |
| Distance | 3.5 times | 4.0 times | 2.3 times | 9 times | 25 times | 1.9 times |
| Who finishes | 32 generators | No end; a server's mean `GET` time | 32 generators stop failing at it | One node | 7 moving nodes | 32 generators |
| **50%; 90%; last** | 15.2; 15.7; 16.1 s | 52; 163; 475 ms | 7; 7; 10 s | Listens at 17 s, votes at 48 s | 100; 140; 140 s | 2.6; 3.2; 4.4 s |
| Other milestones | | | DOWN on the peers at 5.1; 5.3; 5.4 s | | All 60 have the final token map within 0.7 s | |
| **Median request** | 33 ms | 65 ms | 69 ms | 66 ms | 60 ms | 15 ms |
| **p99** | 2,800 ms | 2,700 ms | Failed | 2,500 ms | 7,600 ms | 200 ms |
| **Failed requests** | 1,294, retried | 2.02 M (0.79%) | 2.34 M (1.27%); 406,000 at the dead node | 2.41 M (0.69%) | 6.28 M (1.00%) | 0 |
| Computing: the node's user time | 18% | 18% | 18% | 18% | 18% | 20% |
| Sending: the node's kernel time | 5% | 5% | 5% | 5% | 5% | 3% |
| Sending: other processes, mainly the tunnel | 15% | 21% | 20% | 20% | 21% | 12% |
| Idle with disk I/O pending | 4% | 3% | 3% | 3% | 4% | 0% |
| Waiting for the host's CPU (steal) | 17% | 12% | 13% | 13% | 9% | 5% |
| Idle | 42% | 41% | 40% | 40% | 43% | 60% |
| Steal on the slowest tenth | 29% | 35% | 27% | 21% | 27% | 25% |
| Time in which the disk is busy | 49% | 44% | 44% | 44% | 46% | 2% |
| **Why the last were last** | All wait for three groups that each have a member with 3.6-4.3 vCPUs of steal | Slower machines, and their partners, which get more work | A fault: 5 s to detect it, and the client's timeout of 3 s | 17 s to start and read 3.8 GB of log, then 31 s of paced catch-up | The last joiner had the longest start and the lowest pace; the last leaver's group was overloaded | The last two generators had 57-58% steal; the median was 6% |

- The shares are of all 8 vCPUs, from `/proc`, on the 90% of the servers with the lowest mean latency. Other processes take under 1% on an idle server. Process times include some steal.
- The generators' times count from each one's own start. They started over 5 s in the load and 1.5 s in the read-back, which the result includes.
- The load and the read-back are closed loops with 15,360 requests in flight per generator, a timeout of 10 s in the load, and no `MGET`. The load's generators were cold JVMs.
- Of the 15.9 M failures in the 410 s, 11.7 M were `TIMEOUT`, 4.2 M `UNREACHABLE`, 27,121 `NOQUORUM`, 786 `NOTREADY` and 670 `UNCERTAIN`. One timeout closes a connection and fails all its requests.
  The load had 1,288 `NOTREADY`, and 6 requests that exceeded five redirects.
- After the moves, 0.67% still failed. So the steady failures hide what the return and the moves add, except that 26,595 of the `NOQUORUM` fell in the moves.

### The limits

All machines measured their hardware at the same time, before the nodes started. Each sent to two others over TCP for 8 s, and then wrote up to 512 MiB with a sync every 8 MiB.

| Servers | Worst | Median | Sum of 57 |
|---|---|---|---|
| Network, sent while receiving | 54 MB/s | 217 MB/s | 13.5 GB/s |
| Disk writes | 202 MB/s | 285 MB/s | 16.7 GB/s |
| Round trip | 6.9 ms | 2.0 ms | |
| Sync of 32 KiB | 1.3 ms | 0.35 ms | |

The limits are derived from these. They assume bulk transfers, and work that is spread in proportion to each machine's speed.

| Phase | Count | Next bound |
|---|---|---|
| Load | Servers receive three copies, 69 GB, at 13.5 GB/s | Disks: 4.3 s |
| Steady | Servers send 760 bytes per request: a value per read, and two per write | Generators' links: 23 M/s. Disks: 28 M/s. |
| Return | All of its 2.1 M keys were overwritten meanwhile: 1.25 GB at 217 MB/s | |
| Moves | Each joiner receives 1.19 GB at 217 MB/s | Its disk: 4.2 s |
| Read-back | Generators receive 22 GB at their 8.4 GB/s | Servers' links: 1.6 s |
| One request | A `GET` takes two round trips, and a `SET` three and a sync: 12-14 ms with the flush, against the median of 65 | |

The limits of the return and the moves leave no bandwidth for clients. With the 68 MB/s that a server receives for them, both are about 8 s.

### What a server does and waits for

In the steady phase, a node used 23 µs of CPU per request, and its machine 44 µs. `perf` sampled all 57 nodes for 10 s:

| User code | Socket sends | Socket receives | `epoll` and wake-ups | File calls | Other kernel time |
|---|---|---|---|---|---|
| 74%: data loops 59, commit thread 11 | 7% | 3.5% | 7% | 1.4% | 7% |

The states of the four data loops were sampled ten times per second:

| Running | Runnable, without a CPU | Asleep on a futex | Asleep in `epoll`, or unknown | In disk I/O |
|---|---|---|---|---|
| 36% | 10-13% | 37% | 14% | 0% |

The loops' only deliberate futex wait is the sleep of `TurnPacer`, of up to 2 ms per turn; we took no stacks to exclude others. A sync took 1.5 ms on the median server, and a loop's timer was 1.6 ms late.
Yet a `GET`, which needs no disk, took 52 ms inside that server. So requests wait for peers, or behind earlier commands of their connection. We did not separate those two.

## Raising the load

Each rate ran for 20 s, on the 57 servers and before the faults.

| Offered, M/s | Served | Median, ms | p99, ms | Failed | Server: busy vCPUs; MB/s sent; packets/s sent |
|---|---|---|---|---|---|
| 1.1 | 1.12 | 27 | 95 | 2,286, [unexplained](#unexplained) | 2.5; 21; 16,000 |
| 2.25 | 2.24 | 32 | 91 | 0 | 2.9; 41; 19,000 |
| 3.4 | 3.34 | 43 | 163 | 0 | 3.1; 60; 21,000 |
| 4.5 | 4.32 | 53 | 690 | 0.16% | 3.4; 79; 23,000 |
| 5.6 | 5.09 | 76 | Failed | 1.5% | 3.6; 94; 24,000 |
| 6.75 | 5.74 | 153 | Failed | 7.3% | 3.8; 105; 25,000 |

The served rate counts the time to drain each step. **Single replica groups break first:** their queues exceed the clients' timeout while the mean server has 3 idle vCPUs.
The served rate still rose at the last step, so the peak is unknown. A generator used 1.7 of its 4 vCPUs there.

## What stands in the way

1. **One slow member overloads its group.** A majority should hide it, but does not. The table counts 10 s windows of each group, over 170 s without moves, and omits the dead machine's group during its outage.

   | Steal of the group's worst member, vCPUs | Windows | With over 100 failures | Median of the mean `GET` time, ms |
   |---|---|---|---|
   | Under 1 | 62 | 0 | 26 |
   | 1-2 | 104 | 6 | 34 |
   | 2-3 | 91 | 22 | 59 |
   | 3 or more | 56 | 38 | 153 |

   When that member sheds its slots, the other two each send 100-120 MB/s instead of 79, and took 70-500 ms per `GET` with about 2 of their 4 loops' CPUs in use. Whether their tunnel or the window of four batches
   is the bound is still not established. Shares also oscillate: 27 nodes changed theirs 147 times in the steady 57 s. One node with 5 vCPUs of steal went from 0 back to 0.96 while its `GET`s took over 2 s,
   probably because its overloaded partners no longer looked faster.

2. **Unsplit `MGET`s delay every request.** They are 0.3% of the commands, but each waits for the slowest of up to 19 groups, and replies on a connection keep their order. They also add 57% to the packets and 17% to the bytes.

   | 4.5 M/s, in the order of the runs | Median, ms | p99, ms | Failed | Mean `GET` time in the servers, ms |
   |---|---|---|---|---|
   | Unsplit, 20 s | 59 | Failed | 939,519 | |
   | Unsplit, 20 s | 53 | 690 | 145,326 | 45 |
   | `--split-mgets`, 20 s | 28 | 230 | 0 | 14 |
   | Unsplit, the steady phase | 65 | 2,700 | 2,021,883 | 75 |
   | `--split-mgets`, 15 s, 60 servers | 28 | 560 | 1, and 4,541 in its warm-up | 16 |
   | Unsplit, 15 s, 60 servers; two generators started late | 47 | 1,400 | 245,146 | |

   A third pair is not comparable, because an error in our script started its generators up to a minute apart, so that both kinds ran at once. It failed 53,892 split and 325,809 unsplit requests.

3. **The network's CPU cost is high, and hardly depends on the load.** Other processes took 1.5-1.6 vCPUs at every rate from 1.1 to 6.75 M/s, about as much as the node. A server has 460 peer connections with unsplit `MGET`s.
   The read-back shows what large batches allow: 220,000 `GET`s per second and server, and 132 MB/s in 7,000 packets/s. A real network interface would remove the tunnel's part; we did not measure one.

4. **An overloaded node makes clients time out instead of refusing them.** In the steady phase the servers counted 913 `OVERLOADED` replies and the clients received none, against 1.4 M timeouts.

5. **Moves and catch-up are bound by their pacing and by the start.** A joiner began 35-48 s after its process started, of which 24-31 s were warm-up, and then received 13-25 MB/s, about a tenth of its link.
   Pacing yields to clients by design. At that rate, the fleet's 150 GB per node take 100-190 minutes (extrapolated).

## Unexplained

At 1.1 M/s and in its warm-up, three times one generator got no reply from one node for 3 s, which failed 3,451 requests. Each count is about what one connection sends in 3 s.
Both machines had little steal, the generator retransmitted nothing, and the node recorded no command above 250 ms. So a connection may have stalled in the node, the generator or the network. We did not reproduce it.
