# The operator interface

## One definition per setting

Each setting must work as a flag and in the config file, and an error must name it.

- `java.util.Properties` has no line numbers, lets a repeated name win silently, and treats a backslash in a password
  as an escape.
- Picocli's default value provider expands `${...}` in values and ignores unknown names.
- Chosen: each line becomes the flag of the same name and goes through the same parser.

The launcher must know `memory` before the JVM exists, so that one setting is also parsed in Bash. A helper JVM for it
would add a JVM start to every node start. An invalid size falls through to the node, which reports it.

## Credentials

A node on a public address needs only a cluster secret and a client password, yet administration needs a credential of
its own. Requiring a third secret would break the first rule. Sending the cluster secret as the admin password would
expose it on a client port without TLS. So the default admin password is an HMAC of the cluster secret.

`--insecure` exists for test networks, where distributing secrets to hundreds of short-lived nodes protects nothing.
It is off by default because anyone who reaches such a node can read all data and remove members.

## Waiting for a leave

A node exits when it has left, so to the command a finished leave and a crash look the same: the connection closes.
`leave` therefore reports success only when a peer no longer lists the node.

## Start-up time and class caches

Time from the launcher's start to the "listening" log line of a blank node, and to the exit of `tessaline set`. Medians
and ranges of 7 alternating runs on 2 cores of a 32-core machine whose load average was 50 to 70, so the absolute
values are high. The node had `--memory 128m`, the first storage engine and both compilers.

| Variant | Node, wall | Node, CPU to exit | `set`, wall | `set`, CPU | Cache files |
|---|---|---|---|---|---|
| The JDK's default archive | 1,121 ms (1,004-1,220) | 1,841 ms | 329 ms (270-377) | 445 ms | none |
| Dynamic class data archive | 729 ms (602-867) | 1,159 ms | 279 ms (221-371) | 376 ms | 13 + 4 MB |
| JDK 25 AOT cache | 681 ms (577-860) | 1,203 ms | 271 ms (226-308) | 404 ms | 30 + 18 MB |

Either cache saves a node about 0.4 s and a command about 0.05 s, with overlapping ranges for the command. Both are
valid for one JDK build and one set of jars, so they cannot ship in the archive: the launcher would need a training run
(2.8 s for the command's AOT cache), a writable directory and invalidation. That was not adopted. Where many nodes start
together, `TESSALINE_JAVA_OPTS=-XX:AOTCacheOutput=FILE` on one run and `-XX:AOTCache=FILE` on the others give this gain.

## Footprint of a small node

Up to 512m, the launcher selects the serial collector, two compiler threads, two malloc arenas and periodic trimming of
the native heap. These were set together, and not measured one by one. Six nodes with `--memory 128m`, on the same
machine, with the first storage engine (RocksDB alone):

| Moment | Resident | Threads |
|---|---|---|
| After `init` | 112-119 MiB | 25 |
| Peak while importing and exporting 1 M keys (547 MB) | 220-236 MiB | |
| 30 s later | 209-215 MiB | 33, and 25 after another 30 s |

Idle CPU over those last 30 s was 1.2-1.4% of a core. The import took 31 s and the export 23 s, through one
coordinator with one data loop; the command itself used 12 s and 9 s of CPU.

The log engine raised the peak on that workload to 255-325 MiB, over the 256 MB budget. Each candidate was then run
once, on three nodes with 500,000 keys:

| Change, alone | Peak, MiB | Idle, MiB | Idle CPU | Import |
|---|---|---|---|---|
| None | 254-259 | 231-249 | 1.64% | 38.9 s |
| `MALLOC_MMAP_THRESHOLD_=65536` | 252-257 | 227-233 | 1.52% | 39.3 s |
| Trimming every 1 s, not 10 s | 251-259 | 226-235 | 1.57% | 42.0 s |
| `--memory 64m` | 225-232 | 197-217 | 1.83% | 42.1 s |
| No C2 compiler | 220-225 | 213-217 | 1.23% | 44.9 s |

Malloc fragmentation, the first guess, was not the cause. Nodes of up to 128m now run without C2; docs/configuration.md
has the result on the full workload.

## Import of files as people save them

Of 23 generated variants of a three-line export, 12 gave the expected result at first and none was silently misread. Two
more work since times may be floating point or quoted. Two change the data on purpose. The other seven (a JSON array, a
comment line, a code fence, a trailing comma, and NaN, Infinity or "NA" as a time) are rejected with the line number. A
value that is a JSON object is rejected too, because serializing it again would not preserve its bytes.

## Rolling upgrade from 0.1.0

Six 256m nodes of 0.1.0 were upgraded in turn, gated on `/ready`, while six clients checked every read of their own keys
(`SET`, `DEL`, and `SETNEWER` with and without `EX`) through the nodes that were not restarting. With two nodes upgraded, a node
of each version joined and left, and both versions purged tombstones. All 561,739 calls succeeded, and no read was wrong.
The script is not kept.
