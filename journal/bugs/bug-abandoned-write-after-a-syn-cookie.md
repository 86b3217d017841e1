# An abandoned write could run after a SYN cookie, and still can before a large pipeline

**Found by** a model's review of the stated limits. They are the remainders of [L16](bug-L16-abandoned-write-runs-late.md) and [L73](bug-L73-delayed-handshake.md).

**SYN cookies.** With `tcp_syncookies=2`, Linux still reports a round trip for the handshake if TCP timestamps are on, which is the default. Without them it reports none, which the node took for zero, so a first write of any age looked new.
Such a connection now counts as two minutes old, the lifetime of a cookie. Its first write takes 4 ms longer, and is refused if the client has shut down its output.
Only the kernel's numbers were measured; the partition was not run. The test is `ClientProbeTest`.

**Open: a close behind over 1 MiB of input.** The node reads only that far ahead, and the client's kernel sends the close last. `LateCommandTest.runsNoAbandonedWriteAtTheStartOfALargePipeline` shows it, and is expected to fail.

| Option | Why not |
|---|---|
| Refuse a late write whenever the read-ahead is full | Every large pipeline after 1.8 s of silence, and every bulk load under overload, would get errors. |
| Do so only after a pause of the node | It misses partitions, and fails bulk loads that now survive a pause. It is the most promising. |
| Read ahead into the temporary file | The client's send buffer has no bound that the node knows. |
| Provoke a reset | RESP2 has no message that a server may send unasked. |
