# Hot keys and the slow log

An operator could see that a node was busy, but not which key or client caused it.

## Counting keys

| Option | Result |
|---|---|
| Sample requests all the time | Not built. It answers at once, but costs every request, needs decay, and is noisy at low rates. |
| Add hot keys to the status poll | Not built. Status is served over HTTP without a credential, and must not hold keys. |
| Count every request, only while `top` runs | Chosen. Otherwise a request pays one check of an empty list. The price is a wait of 2 s, and no history. |

Keys are counted where clients send them, not at the replicas, so the sum over nodes has each request once. Misra-Gries counters
have a fixed error bound and never overstate a key. Space-Saving would give the keys of uniform traffic rates that they never had.

## The slow log

It records only data commands, and only the arguments that the command's definition marks as keys. A list of commands to redact
would miss a password in a mistyped `AUTH`. The threshold is 50 ms: Redis's 10 ms is the p99 of a busy node here, so normal
requests would overwrite the 128 entries many times a second.

## Cost

CPU time of all three nodes per request, in microseconds, from three alternating runs. The nodes and `redis-benchmark -c 8 -P 64
-r 300000` shared four cores of a busy host. Keys were uniform, the worst case for the counters, and replies were not checked.
"After" includes the [split index](hash-tag-scans.md).

| | Before | After |
|---|---|---|
| `SET` | 24.2, 26.2, 23.6 | 25.5, 26.3, 23.4 |
| `GET` | 6.6, 7.4, 6.0 | 6.7, 7.5, 6.5 |
| `GET`, all keys under one tag | 6.9, 7.2, 5.2 | 6.6, 7.5, 7.3 |
| `GET` while `top` runs | | 5.6, 8.0, 6.3 |

The medians differ by 2% to 6%, and runs of one version by 10% or more, so these runs neither show nor exclude a cost of a few
percent. Among 2 million requests, `top` reported two keys with known counts to within 0.1% in each run.
