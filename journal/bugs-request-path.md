# Bugs found in the request path

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Review of the purge fence, before any code | A read could revive a deleted key. | A write-back was to carry the highest purge horizon of its query. A late reply with the old value, paired with a reply from after the purge, would have passed the fence. | It carries the horizon of the reply that held the value. |
| `RedisDifferentialIT` | In one pipeline, `SET k v EXAT <past>` and then `DEL k` returned 1; Redis returns 0. | Requests on one key are combined, and the replay of the batch did not test the expiry of a value written within it. | The replay tests it. |
| Simulator, seed 264 | An error arrived several hedge delays after the request timeout. | Each queued batch of a key started a round although its time was up, and a round first checks its deadline after one hedge delay. | Overdue requests fail without a round, and the timer follows the nearest deadline. |
