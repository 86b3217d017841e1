# K44: resident memory exceeds `--memory`, and the default exceeded small containers

**Found by** the storage benchmarks of 0.5.0. A model measured it again for 0.6.0.

**How it showed.** `--memory` does not include the JVM's code and metadata, nor the minimum heap. The default was at least 2g, so a node in a container of up to 2.5 GiB would be killed once its storage had filled.
That kill is inferred: no cgroup was created, and the peak resident size was read from `VmHWM` instead.

Four nodes shared 8 busy CPUs, with 16 `redis-benchmark` connections each, for 70 to 100 s of small values and 20 to 30 s of each large size. These are the highest figures of up to seven runs, in MiB.

| `--memory` | Values of 560 bytes | 1 MiB | 8 MiB |
|---|---|---|---|
| 128m | 296 | 402 | 481 |
| 512m | 635 | 669 | 717 |
| 588m | 1,021 | 1,086 | 1,187 |
| 1536m | 1,505 | 1,558 | 1,684 |

The manual's allowance of 512 MiB was too small just above 512m, where the minimum heap of 384 MiB applies.

**Fix.** The default leaves 640 MiB of the machine or container, but is at least a quarter of it. The manual gives that allowance. An explicit `--memory` keeps its meaning:
counting the JVM in it would shrink every existing node's log at the upgrade, and no node fits in 64m.

**Cost.** A node without `--memory` on a machine of under 2.7 GiB gets less, and empties its log into the tables at its first start.

**Test.** `LauncherTest.defaultMemoryLeavesRoomForTheJvm`, which failed before the fix for the four sizes of up to 2g.
