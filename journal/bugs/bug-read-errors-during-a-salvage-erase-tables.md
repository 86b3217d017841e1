# Read errors during a salvage erased readable tables

**Found by** two model testers, one on deployments and one on suspects from a review of the code.

**How it showed.** A table had one bad block, and reads of the tables failed with `EIO` for 0.2 s while the node salvaged them. The tables shrank from 129 MiB to nothing.
Beside a dead replica all keys were refused, and `recover` then lost 30,000 to 50,000 of 100,000 writes.

**Cause.** The salvage took every failure for damage, in four places:

- `RowCopy` skipped tokens after any iterator error, and doubled the distance without a delay. About 80 failed seeks skip the whole ring.
- `BlobFile` read zeros for every block that failed once, and then overwrote those records.
- `trySalvage` answered any `IOException`, such as too many open files, by quarantining all records.
- The list of lost ranges named the whole ring while the directories were swapped, so a failure there erased everything.

A test of the promises found a fifth way, without any I/O error. The purge candidates and the promise rows are sparse indexes, so one of their blocks spans the tokens of many records, which were all erased.
In tables above 4 GiB, a bad block in the first file of the promises quarantined the whole copy, because that file also holds the checkpoint row.

A third model tester, on clients' records, found that way too, and a sixth: a seek to any token before a table reads its first block. One flipped bit there cost 69% of the ring.

**Fix.**

- Only wrong bytes, or a block that `BadBlockCheck` proves bad, are skipped. After any other failed read the copy waits for up to 30 s, and resumes at the same row.
- A failure that proves no damage ends the start, and the next start repeats the salvage.
- `TableReplacement` swaps the files atomically, and `records/damaged/` keeps links to the old ones until the disk is full.
- Unreadable index rows are derived from the records again. The checkpoint row is written anew before its file is deleted.
- The tokens before a damaged table are read with a filter that hides it. An upper bound does not keep RocksDB from reading its first block. The far side of a bad block is now found exactly, by bisection.

**Rejected.** Exiting at the first I/O error is simpler, but a sector that the drive reports as bad would then keep the node down for good.

**Cost.** Each block that fails with `EIO` takes 10 s to prove, during which the node serves nothing. The old tables take up to 4 GiB. A node whose disk has no space for the salvage does not start; before, it discarded its records.

**Still open.** In tables above 4 GiB, a crash between the erasure and the ingestion costs the interval of one file. The log's records of the lost tokens are erased with them, since a header update there may lack its value.
If the block with the checkpoint row itself is bad, the records are quarantined. A second copy of that row would be a new format, and one that 0.7.0 had left outdated would replay the log from a wrong position.

**Tests.** The three `OUTAGE_AS_A_SALVAGE` cases of `IoErrorTest`, `BadBlockTest.badBlockOfAnIndexCostsNoRecord` and `badFirstBlockOfATableCostsNoEarlierToken`.
