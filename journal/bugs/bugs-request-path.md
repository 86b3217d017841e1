# Bugs found in the request path

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Review of the purge fence, before any code | A read could revive a deleted key. | A write-back was to carry the highest purge horizon of its query. A late reply with the old value, paired with a reply from after the purge, would have passed the fence. | It carries the horizon of the reply that held the value. |
| `RedisDifferentialIT` | In one pipeline, `SET k v EXAT <past>` and then `DEL k` returned 1; Redis returns 0. | Requests on one key are combined, and the replay of the batch did not test the expiry of a value written within it. | The replay tests it. |
| Simulator, seed 264 | An error arrived several hedge delays after the request timeout. | Each queued batch of a key started a round although its time was up, and a round first checks its deadline after one hedge delay. | Overdue requests fail without a round, and the timer follows the nearest deadline. |
| `MessageFuzzTest` | `ClassCastException` in the coordinator. | A round trusted a reply's body to be of the kind that it had asked for. | Any other kind is a format error. |
| 256 concurrent requests for 1 MB values, on three one-core nodes | Goodput fell to 87/s, and 748 requests got `NOQUORUM` or `UNCERTAIN` from healthy replicas. | The coordinator admitted more bytes than a peer's send queue holds, and then resent what the queue dropped. | A window on value bytes in flight (`FlowControl`): 250/s, and only `TRYAGAIN` errors. |
| Simulator, seeds 280 and 296 | A `SCAN` took up to twice the request timeout. | The reads that decide doubtful keys each started a new timeout. | One timer bounds the page. |
| Simulator, seed 2787 | A `GET` returned a value whose `DEL` had completed. | One replica answered with the old value. The tombstone was then purged, and a second replica answered "no record", so the old value looked like the latest. Fencing stores was not enough. | Query replies carry the purge floor, and a reply whose horizon is below the other floor is outdated. |
| Independent audit | One connection ended a node with `OutOfMemoryError`: 300 small reads, then a pipeline of reads of 110 values of 8 MiB. | Both windows only estimated a read's size from earlier reads. | A query states the largest value that it has room for. A replica with a larger one returns its length, and the read waits for that much room. |
| Reading the code for that fix | A request could get no reply by its timeout. | Requests that waited for the window were checked only when it opened. | A timer expires them. |
| Simulator, seed 12060 | A request got no reply by its timeout. | Requests that waited for the window were checked only when it opened. | A timer expires them. |
| Simulator, 8 of 144,000 seeds | After a pause of the coordinator, an error came one hedge delay late. | A queued query reply started a store round after the deadline, and the shared timer first visits a round after the hedge delay. | A round that starts that close to its deadline gets a timer of its own. |
