# A flush returned before the tables were durable

## Symptom

`PromiseStorageTest.theLargestRecordTakesAPromise` failed twice on a busy machine. After a clean restart the node reported "the frame at offset 0 is invalid, but later frames exist", and discarded all
its records. The first suspects were the new header updates and promise rows. A loop of the same steps without any extension failed too, in its 31st run, so the bug is older.

## Cause

A copy of the tables from before the restart had only the first of two flushes. Its checkpoint was 0, although `Checkpoint` had written a later one, flushed, and let the log overwrite offset 0.

A large write fills a memtable, so the next write starts an automatic flush. The last checkpoint row goes to a new memtable. RocksDB 11.8.1's atomic `flush` with `setWaitForFlush` then returned when the
automatic flush had ended, while that memtable was still being written. A stop or crash in the next milliseconds lost it. We guess that RocksDB pairs the families with each other's memtable ids, and have not
confirmed that in its source.

So any checkpoint that filled a memtable could let the log forget entries too early. The next start detected the loss and rebuilt the node from the other racks. Only the same event in two racks could lose a write.

## Fix

`ColdStore.flush` repeats the flush until no family has an immutable memtable. That is the condition that the log needs, whatever the reason for the early return.

`TableFlushTest` failed in four runs of four without the fix. The loop failed within 4 to 75 runs in three attempts before it, and in none of 342 runs afterwards.
