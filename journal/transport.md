# Kernel time in the transport

## Problem

On six nodes at moderate load, about 60% of a node's CPU time is in the kernel, mostly socket writes and wake-ups. The
guess was that entering the kernel less often, with io_uring or fewer wake-ups, would save much of it. **It did not, and
the transport is unchanged.** Commit f81baad has the transport and turn-pacing variants behind system properties.

## Method

Each shape ran on its own 8-vCPU AMD EPYC virtual machine, over loopback, with `--memory 1g`, 50,000 keys, the generator
on two cores, and an idle-priority loop on every core. No request failed, and the checker found no violation.

| Shape | Nodes | Open-loop rate |
|---|---|---|
| 3 x 2 | Three of two cores and two data loops | 50,000/s |
| 6 x 1 | Six of one core | 36,000/s |
| 512 | As 3 x 2, with 516 connections of one request each | 36,000/s |

The speed of these machines drifts by 20% within minutes, and a first attempt with a fresh cluster per run gave 35-52 µs
per request for one build. So each variant was a warm cluster in its own network namespace, suspended while another was
measured. They alternated for four rounds of 4 s per cell. Cells are medians, with ranges. The generator's CPU time
varied more than the servers', so the ratio of the two resolves only differences of about 20%.

## NIO, epoll, io_uring and congestion control

An earlier attempt at io_uring served no request. An accepted peer channel moves to a data loop after its handshake.
Deregistration cancels its poll, but Netty still considers the read pending and submits no other. With auto-read off
during the move, it works. The rows below use multishot receives with a buffer ring. Congestion control is BBR unless named.

| Shape | Transport | CPU, µs per request | Of which kernel | Server over generator CPU | p99, ms | Closed loop, 1,000/s |
|---|---|---|---|---|---|---|
| 3 x 2 | **NIO (kept)** | 71 (70-73) | 37 | 3.5 | 10 (10-11) | 130 (108-158) |
| 3 x 2 | epoll | 70 (67-74) | 36 | 3.2 | 15 (8-16) | 147 (89-162) |
| 3 x 2 | io_uring | 76 (68-79) | 38 | 4.0 | 11 (10-13) | 138 (105-154) |
| 3 x 2 | NIO, reno | 73 (67-76) | 35 | 3.9 | 11 (9-25) | 154 (105-167) |
| 6 x 1 | **NIO (kept)** | 117 (115-122) | 69 | 4.2 | 16 (12-19) | 116 (104-139) |
| 6 x 1 | epoll | 120 (116-122) | 72 | 4.2 | 14 (14-19) | 124 (97-139) |
| 6 x 1 | io_uring | 124 (120-129) | 72 | 4.3 | 14 (13-17) | 117 (96-132) |
| 6 x 1 | NIO, reno | 116 (101-120) | 64 | 4.3 | 14 (11-17) | 123 (104-132) |
| 512 | **NIO (kept)** | 118 (112-129) | 71 | 3.0 | 30 (11-2,472) | 61 (46-82) |
| 512 | epoll | 111 (110-114) | 68 | 3.1 | 119 (10-231) | 64 (50-76) |
| 512 | io_uring | 119 (117-120) | 74 | 3.1 | 23 (15-28) | 51 (33-64) |
| 512 | NIO, reno | 114 (108-119) | 66 | 3.0 | 24 (12-50) | 54 (43-84) |

- **io_uring replaces every socket read and write call, and saves no kernel time.** A profile of 6 x 1 on epoll shows why:
  of the 14.5% of all samples in `sendto`, 14.1% are inside `tcp_sendmsg`, and 5.3% wake the receiver. That work is per
  segment, however it is submitted. In an earlier series, whose idle clusters were not suspended,
  io_uring without the buffer ring cost 2-4% more CPU than NIO.
- **epoll** saved 6% with 512 connections here, with a worse p99, and nothing in that earlier series or in the other open loops.
  Its closed-loop medians are 4-13% higher, well inside the ranges. That does not justify a native library.
- **reno** had shown a p99 of 7 ms against 9 ms in a single run. That did not repeat, so the manual recommends nothing.
  Loopback has no loss or queueing, so this says nothing about a congested network.

## Fewer wake-ups

These were switched inside the running NIO clusters, in random order.

- **Pace every turn:** the loop sleeps immediately before each poll, never blocks in it while busy, and other threads skip
  its eventfd. In the earlier series, pacing only after a flush and turns of 500 µs also changed CPU time by at most 3%.
- **Deferred wake-up:** a loop wakes the commit thread after the tasks of its turn, not at its first write.
- **Pace groups of 4:** `Committer.MIN_PACED_GROUP_SIZE` is 4, not 32.

| Shape | Variant | CPU, µs per request | Server over generator CPU | Context switches per request | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 3 x 2 | Unchanged | 71 (70-73) | 3.5 | 2.0 | 1.9 | 10 (10-11) |
| 3 x 2 | Pace every turn | 71 (64-74) | 3.2 | 1.8 | 2.2 | 13 (11-22) |
| 3 x 2 | Deferred wake-up | 70 (68-75) | 3.4 | 1.9 | 1.9 | 12 (10-14) |
| 3 x 2 | Pace groups of 4 | 66 (63-71) | 3.6 | 1.5 | 2.1 | 12 (10-15) |
| 6 x 1 | Unchanged | 117 (115-122) | 4.2 | 3.2 | 2.2 | 16 (12-19) |
| 6 x 1 | Pace every turn | 117 (113-119) | 3.9 | 3.2 | 2.1 | 15 (11-24) |
| 6 x 1 | Deferred wake-up | 118 (117-127) | 4.6 | 3.1 | 2.0 | 15 (12-24) |
| 6 x 1 | Pace groups of 4 | 116 (114-120) | 4.5 | 2.9 | 1.9 | 13 (11-29) |
| 512 | Unchanged | 118 (112-129) | 3.0 | 2.7 | 1.5 | 30 (11-2,472) |
| 512 | Pace every turn | 111 (108-118) | 2.8 | 2.5 | 1.9 | 41 (21-57) |
| 512 | Deferred wake-up | 117 (110-119) | 3.1 | 2.7 | 1.6 | 18 (10-29) |
| 512 | Pace groups of 4 | 107 (105-109) | 2.9 | 2.3 | 1.3 | 20 (12-29) |

Pacing every turn saved 6% in one shape, and raised its latency. Only the last variant gains in all three, by 1-9% of CPU
time. It was not adopted, because it would also delay a closed loop of 4 to 31 writers by up to 1 ms per
write, which was not measured. Reads that return `EAGAIN` were not pursued, because nodes already make fewer read calls
than write calls.

The kernel share is mostly a result of spare capacity. 6 x 1 sends 2.7 segments per request at 36,000/s and 0.5 in a closed
loop, where a request costs 39 µs and not 117: batches grow by themselves when the CPU is needed.

## Separate machines

[measurements.md](measurements.md#6-24-and-96-machines) has the runs on 6, 24 and 96 machines, of commit 244aeab.
Packets are counted on the interface that the nodes use. An earlier count of all TCP segments included those of the
network tunnel, and was four to six times as high. The generators used at most 0.6 of their two cores.

A first run on 96 machines started late and was cut off before its check, so it is not in the table. It served about 3,100
requests/s per machine during its warm-up, and also had failures in the preload, many at the same slow machine. Those
failures look like timeouts of a cold, saturated node; that was not confirmed.
