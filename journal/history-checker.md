# The history checker

## Problem

Every answer of every run must be checked: up to 48 M operations in a minute on 5 M keys, with one key
taking about 6% of the reads, and with deletes and uncertain writes in the fault tests. The usual
tools search over operation orders. That takes exponential time in the number of overlapping
operations, an uncertain write overlaps everything after it, and the whole history has to be stored.

## Options

| Option | Verdict |
|---|---|
| Search over orders, with memoization | Built, as `BruteForceSearch` in the tests. It is the definition, and is used on histories of up to 23 operations. |
| Check a sample of the keys | Not built. A bug at one range boundary affects a handful of keys. |
| One writer per key, and sequence numbers that must not decrease | Not built. It never races two coordinators on one key, which is where a quorum register fails. It also rejects an uncertain write that legally takes effect late. |
| Zones over unique values (Gibbons and Korach) | Exact without deletes. A read of an absent key does not tell which delete it saw, so absence is not a unique value. |
| Zones, and a greedy sweep for deletes | Chosen. |

The sweep treats each absent read as a demand with a deadline and each delete as a resource. It does
everything as late as possible and spends the delete with the earliest deadline. `RegisterWindow` has
the exchange argument.

Running online needed one more idea. A later read can stretch the zone of an earlier write backwards
over decisions that were already made, so the sweep stops at the first value that could still be read.
Everything before that value is final and is discarded. An idle key with one possible value shrinks to
8 bytes.

Real-time order is the order of calls under the key's lock, not a comparison of timestamps, so clock
resolution cannot produce a false report.

## Results

- Agreement with the exhaustive search on 3,000,000 random histories, between 20% and 80% of them not
  linearizable, with no difference:
  `./mvnw -pl tessaline-checker test -Dtessaline.checker.seeds=3000000` (34 s). The default is 50,000.
- Against six local Redis servers, 800,000 requests/s for 60 s on 5 M keys: 62 M requests checked with
  the preload and read-back, 5.7 µs of CPU per request for the whole generator, and 140 to 250 MB of heap
  after the last collections.

## Limits

- An uncertain delete may take effect at any later time, so each one excuses one later disappearance of
  its key. The fault workload therefore also has cold keys that are never deleted.
- The kind of a violation is a best guess; that there is one is exact. Only the last 256 refused writes
  per lock stripe are remembered, and a read of an older one is reported as a stale read.
- SET, GET, MGET and DEL are covered. The count that DEL returns is not checked, because it is not atomic
  with the delete. SETNEWER, expiry and SCAN are not registers in this sense and have their own tests.
