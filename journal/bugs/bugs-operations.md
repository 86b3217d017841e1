# Bugs found by the operator tests

| Symptom | Cause | Fix |
|---|---|---|
| The first `demo` never became ready: each founder saw a cluster of one, and every request got NOQUORUM. | Membership loaded the member table in its constructor, before `init` had written the genesis record. | It loads the table again when it starts. |
| `DemoIT` restarted the demo from its data directory on other ports. The nodes were still isolated after 120 s. | Members used only the addresses on disk and ignored `--seeds`. That is enough while one peer keeps its address, but not for a restore onto new machines. The test found it by accident, because it picks free ports for each run. | Gossip contacts a seed at start, and in every round while no peer is UP. |
| With `LC_ALL=C`, `tessaline set z Zürich` printed OK and stored two U+FFFD characters in place of the `ü`. | The JVM decodes arguments by the locale. | The first fix switched to `C.UTF-8` only from `C` and `POSIX`; a UTF-8 locale that is not installed damaged the value in the same way. The launcher now always sets it, and the command refuses an argument that still cannot be decoded. |
| `import` rejected `"expires_at_ms":1900000000000.0` and a time in quotes, as data frame and warehouse tools write them. | Times were parsed with `Long.parseLong`. | Any notation of an exact integer is accepted. |
| `demo --memory 1x` reported ``node-1 failed: See `tessaline start --help` ``. | The demo passed the text on, and quoted the last line of the node's log. | The demo parses the size itself. |
| Eight clients that wrote 8 MiB values stopped a demo node (512m) with `OutOfDirectMemoryError`. With that fixed, 36 clients stopped three of six 128m nodes with a full heap. | Every peer connection accepted one frame of any size in each direction, so the total grew with peers times loops. A 64 MiB heap cannot hold the copies of one such value that a request and a repair make at once. | `LargeFrameBudget` bounds large frames per node and drops the excess. The JVM's limits have higher minimums, while queue limits still follow `--memory`. With 36 clients no node stopped at 128m, 512m or 2g; the excess got errors. |
| The higher heap limit took the peak RSS of a 128m node during an import from 223 to 411 MiB. | The serial collector grows the old generation to its limit before a full collection. G1 reached 398 MiB. | `SoftHeapLimit` collects when the heap exceeds its share: 237-246 MiB when checked every 100 ms, and up to 258 MiB at 500 ms. |
| A node started with a TLS key of another certificate, and then failed every handshake. | Loading PEM files does not compare them. | `TlsSelfTest` runs a handshake in memory at start-up. |
| Found in review: a secret's file with a comment line made the comment a valid secret, and the output of `openssl rand -base64 50` made its last four characters one. | Each of two lines is a secret, and only three or more were refused. | Both shapes are refused. A minimum length was rejected, because it would prevent rotating away from a short password. |
