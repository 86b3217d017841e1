# The record of a hash

## Problem

Two sensors could not update one vehicle. With a string, each had to read, change and write the whole value, and a trial
of that lost a field in 497 of 500 concurrent updates. Reports also arrive late and twice, so a field needs what
`SETNEWER` gives a key: the latest event time wins, and nothing deleted comes back.

## Decision

A hash is one record, and each change is a pure function that runs as a [proposal](conditional-writes.md). Replicas,
repair and storage never look inside it. The options below were compared by argument, and none was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are the fields? | In one value: three round trips and two syncs per change, and the whole hash is rewritten. Hence the limits of 4,096 fields and 1 MiB. | A record per field would make `HSETNEWER` blind, at one round trip. But `HGETALL`, `DEL`, expiry and the count of `HSET` would span records, and no protocol here makes those atomic. Merging values on replicas would end the rule that a version identifies a record, on which repair and backups rest. |
| Where is the type? | A flag of the header's extension, which every proposal has anyway, so it costs no byte. `SCAN TYPE` and `inspect` read no values. | A prefix of the value would need an escape for every existing string. |
| How many floors? | One per field, one for all other names, and the key's, which is at least all of them. | With the key's floor alone, a report at time 10 would drop another sensor's at 9. |
| Ties | The higher value wins. | The first design stored a hash per field. The coordinator has both values, and a deleted field wins every tie, so that is not needed. |
| Deleted fields | Markers of 8 KiB at most. Evicting one raises the floor for unknown names. | Unbounded markers would fill a hash that is used as a set. Dropping them silently would revive fields. |
| The last field is deleted | That counts as a `DEL`, as it does in Redis. | The first design had a header flag for an empty hash, which keeps the floors of single fields. Every read, scan, key count and purge would have had to treat that value as absent. The price of the choice: a report of another field from before that `HDEL` is ignored too. [That was a bug](bugs/bug-hdel-hides-reports-of-other-fields.md), so the tombstone now keeps the floors. |
| `SETNEWER` on a hash | It replaces the hash if it is above the key's floor. | `WRONGTYPE` would need a query before every report. Replicas merge a blind store by its version alone, so they converge only if the type has no part in the order. |

A field has a floor beside its event time because jobs need both: an import restores a deleted field with its old event
time, and the reports from before the delete must stay ignored.

## Found on the way

- `restore --match` compared only bytes. A string with the bytes of the backed-up hash would have counted as restored.
- Two conversions of backup records rebuild the extension, and would have dropped the type. The mutation
  `backup-drops-value-type` guards one, and `BackupIT` both.
- `SETRANGE key 8000000 x` creates 8 MB from a command of 30 bytes. Admission counted only arguments and present values,
  so an update now states its padding, which is reserved before it runs.
- `INCRBYFLOAT` in Redis computes with 64-bit significands and prints 17 decimal places, so its rounding errors are
  part of the reply. Neither `double` nor exact decimals give those digits. `ExtendedFloats` rounds a `BigDecimal` to 64
  bits after each step, and matches redis-server on 1,200 random sums.

## Transactions

`EXEC` is one more pure function: the list of its commands' functions, with the revision that `WATCH` has read. A
connection waits for the reply of `WATCH` before it parses further, so the update is plain data that any node can run.
An open block is limited to 64 KiB instead of being counted in the client buffers, where an idle client could hold them.

## Evidence

`RedisDifferentialIT` compares 16,000 random commands on strings and hashes, and 600 random blocks, with redis-server 7.0.
`HashUpdatesTest` checks `HSETNEWER` against a model that forgets nothing. `HashRecordTest` runs a hash among blind
writes and jobs in the simulator, and `SharedHashIT` among concurrent clients while a node is killed. `FrameworksIT` needed no change of the product.

Each read of a block first returned the whole record, so two `HGET`s of a hash above 64 KiB exceeded the limit on results. Reads now return only the fields that they name.
Sharing equal results would have been simpler, but fails as soon as a write lies between two reads.
