# A late heartbeat made a hash ignore a current one

**Found by** a model tester of client libraries, with the unchanged `examples/Presence.java` and no fault.

**How it showed.** The example sends `HSETNEWER` and `PEXPIREAT` of the event time plus 2 s in one block. After a heartbeat from 5 s ago, one from 0.1 s ago got `OK`, and the key did not exist.

**Cause.** An expiry that has passed counts as a `DEL` at the present time, which hides every earlier report. `SETNEWER ... PXAT` treats the same pair as a report that has expired, but a hash had no such form.

**Fix.** In a block, an expiry that is later than the event time of the report before it is an ordinary expiry, even if it has passed. The floor stays at the latest field.

| Rejected | Reason |
|---|---|
| Treat every past expiry of a report so | `EXPIREAT key <past>` is a common way to delete, and late reports would revive that key. |
| Let the example skip old heartbeats | Any margin loses against a delay between the sender and the node. |
| An expiry option for `HSETNEWER` | It is a new command form, and programs that copied the example would keep the bug. |

**Cost.** No format changed. A block that sends a report and then deletes its key by such an expiry no longer hides the reports between that event time and the present; `DEL` does.

**Tests.** Two in `HashUpdatesTest`. `HashSpecification` has the same rule.
