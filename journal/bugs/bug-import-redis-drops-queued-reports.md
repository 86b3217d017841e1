# The move from Redis dropped the reports that queued up during the copy

**Found by** a model tester of the manual and the package, on 0.7.0.

**How it showed.** The writers stopped, `import-redis` ran, and the gateways then sent their backlog. All 1,000 `SETNEWER`s got `OK`, and all 1,000 keys kept the older value from Redis.

**Cause.** A copied value had no event time, so it was written like a `SET`, whose floor is the time of the write. That claims that the value is as recent as the import, which nobody knows.

**Fix.** `import-redis` sends `IMPORTRECORD ... UNDATED`, which replaces the value and leaves the key's floor where it was. So every report takes effect that the key would have taken before.

**Rejected.**

| Option | Why not |
|---|---|
| Tell users to replay the backlog with `SET`, or add an option for the time at which the writers stopped | The default would still lose acknowledged reports. |
| Date each key by `OBJECT IDLETIME` | Reads reset it, also those of an earlier run, and LFU policies lack it. |
| Import as a report with event time 0 | Every session key would leave a permanent tombstone, and the import would no longer replace existing values. |
| A new wire format for the update | It would wait for feature level 6. The update is simply not forwarded to a key's home, which only contended keys use. |

**Cost.** An old report that arrives again now replaces the copied value, as it would have in Redis, until a later one arrives. The command needs upgraded hosts. No stored or peer format changed.

`import` keeps dating a line without `event_time_ms` by its write: its manual promises that, and its users can give the time.

**Tests.** `ImportTest.onlyAnUndatedValueYieldsToAReportFromBeforeItsImport`, `RedisImportIT.reportsThatQueuedDuringTheCopyReplaceTheCopiedValues`.
