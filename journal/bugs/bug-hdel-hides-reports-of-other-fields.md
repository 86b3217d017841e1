# `HDEL` of an absent key hid the reports of all fields, and `GETDEL` of one hid none

**Found by** two model testers, of atomic commands and of suspected wrong answers, on real processes of 0.7.0. Neither case needs a fault.

## `HDEL`

**How it showed.** `HDEL vehicle alarm` on a new key returned 0. `HSETNEWER vehicle <now - 1 s> fuel 40` then got `OK`, and the field stayed nil. In the other order it was 40.

**Cause.** A hash without fields was stored as the tombstone of a `DEL`, which has one floor for all names. The [design](../hash-record.md) accepted that for the last field, and the checker's model copied the rule from it, so no test could object. The manual never stated it.

**Fix.** The tombstone's header keeps the hash's own floor and its newest markers, as `FieldFloors`. The key's floor rises as before, so a `SETNEWER` is ordered as it is after any `HDEL`.

| Rejected | Reason |
|---|---|
| `HDEL` of an absent key changes nothing | It needs no format, but a late report of the deleted field would revive it, and the last field would still hide the others. |
| Store an empty hash as a value | Every read, scan, key count and purge would have to treat that value as absent. |
| Keep all 8 KiB of markers | Headers are held in memory and sent with every query. 512 bytes hold about 20 names, and an eviction only raises the floor to the oldest marker. |

**Cost.** The header has a new part from feature level 6; below that, the accept drops it and the old rule applies. Such a tombstone is up to 528 bytes larger.
Backups omit the part, so their format is unchanged, and a restored tombstone hides the earlier reports of all fields.

**Tests.** `HashUpdatesTest`, whose model lost the rule, and `HashRecordTest` at both levels. `HashHistory` now rejects the old behaviour, except in the audit of an upgrade.

## `GETDEL`

**How it showed.** After `GETDEL` of a new or expired key, a report from 10 s earlier applied. After `DEL` it was ignored, as the manual says of every write.

**Cause.** The command was defined with the condition "if present", to spare a poll of an absent key its proposal.

**Fix and cost.** It is unconditional, so each such poll costs what a `DEL` does, and leaves a tombstone for about a minute. No format changed. The manual now lists the commands that leave none.

**Test.** `RespServerTest.getDelOfAnAbsentKeyStoresATombstone`.
