# E9: replies of 1 or 2 MiB exhausted the heap

**Found by** a model tester of clients, and by a model that followed up [E8](bug-E8-large-arrays-exhaust-heap.md). 0.5.0 survived the tester's load; the exemption of slow readers in the fix of [H29](bug-H14-H29-refusals-of-large-commands.md) had doubled what replies may hold.

**How it showed.** A node with `--memory 2g` exited with `OutOfMemoryError` within 5 s when 100 clients pipelined `GET`s of 2 MiB and read at 500 KB/s. So did one with 1536m, under eight clients with `MGET`s of 44 values of 1 MiB.

**Cause.** ZGC rounds such an array up to twice its size. With slow readers the client buffers may take half of the heap, and they counted only the bytes.

**Fix.** Arguments, reads and unsent replies count whole pages. The limits of a command and of a reply still count bytes, so one command can take twice the buffers. It then waits until slow readers leave that much of their part.
A slow reader's unsent values are copied into small arrays, 64 MiB per second, so that its largest reply fits the exemption and delays nobody else for long.

**Cost.** Up to half as many such values are in flight. A command that fills half of the buffers with them runs alone, so steady traffic of other large values can keep it out until it gets `OVERLOADED` after 5 s.
Beside 20 writers of 1 MiB and two slow readers, 4 of 6 `MGET`s of 90 MiB did, with buffers of 96 MiB.

**Tests.** `HeapPaddingTest` compares a real ZGC heap with the counted bytes; its six scenarios failed before the fix. Its test of a slow reader fails without the copying. `BufferBudgetTest.paddedCommandDoesNotExceedTwiceTheBudgetBesideASlowReader` covers the bound.
The three loads above, and five others with `MSET`, `ECHO` and slow uploads, left the node running.
