# `restore --match` ignored changes of the expiry

**Found by** a model tester of backups and imports, on real processes, with no fault.

**How it showed.** Times that enclosed a bad `EXPIRE` selected none of 600 keys, which then expired. `--changed-before` deleted all 200 keys that clients were extending every 0.3 s, because their copy in the backup had expired.

**Cause.** `EXPIRE`, `PERSIST` and `GETEX` kept the whole `WriteInfo`, in order to keep the floor. So the write time dated the value, while the selection needs the last write.

**Fix.** One rule: the write time is that of the last command that wrote the value or changed the expiry.

- Another expiry renews it, and keeps the floor and the event time.
- An `HDEL` that deletes nothing keeps it, although it stores a marker. It had hidden a bad `DEL` from the times. So does an import of a hash that the key already holds.
- An event time selects a key only if the key differs from the backup by that report. Otherwise `--changed-before` would still delete a report that clients keep extending.
- `HSETNEWER` has its arrival time, so times around the event time of a late bad report missed it. They now select a hash if every field that differs is a report within them.

**Rejected.**

| Option | Why not |
|---|---|
| Keep the time of the value as a second candidate | It would find a bad `SET` that an `EXPIRE` follows, but again revert keys that were extended after `--changed-before`. The manual says to extend the times. |
| Renew in `Evaluation` whenever the bytes or the expiry differ | A marker changes the bytes. And a `DEL` or `GETDEL` of an absent key or a `SET` of an equal value changes neither, but must stay if it follows the times. |
| Select a hash by any of its event times | The restore would revert the later reports of its other fields. |

**What remains.** A key without reports that was deleted outside the times is still restored. After the purge, which comes within two minutes, it equals one that was deleted within them.
Leaving such keys would break the undo of a bad `DEL`, and using the time until the purge made a dry run disagree with the run. So the command counts them in a warning, also in the dry run.
`aRestoreLeavesAKeyThatWasDeletedAfterItsTimesAndPurged` is expected to fail. A fix must keep tombstones for as long as the backups, or refuse without a flag.

**Cost.** None in speed or formats. An expiry that a node or proxy of 0.7.0 changed still has the time of its value.

**Tests.** `WriteTimeTest`. It also shows the replay of a hash's reports by `import`, which the manual's undo had omitted.
