# L24: mounting a volume under a running node discarded that volume's records

**Found by** a model tester of the fixes for 0.6.0. The fix of L13 had caused it, and no release has it.

**How it showed.** Nodes started before their volumes were mounted. A second after the mount, each moved the volume's intact records to `damaged/`, and 1,000 of 1,000 keys were lost.

**Cause.** The check of the files found another `ring.log`, and wrote `DAMAGE` by path, into a directory that the process had never opened. The closing also overwrote that directory's `MARKER`.
The new test showed a third cause, whose code 0.5.0 has too: when RocksDB closes, it deletes the tables at its path that it does not list, so a plain stop after such a mount destroyed them.

**Fix.** Storage remembers the inodes of `LOCK` and of its subdirectories. It compares them every second, and before it writes `DAMAGE` or `MARKER`, or closes. If one differs, it never closes RocksDB,
and the process ends as in a crash, with code 70, after which systemd starts it on what is there now. A missing file no longer writes `DAMAGE` at all: the next opening looks for itself, so a file that is back by then costs nothing.

**Remaining then.** A flush or compaction in the second before the check could still touch the other volume, until [L29](bug-L29-mount-during-the-opening.md) was fixed.

**Cost.** Four `stat` calls per second. After a lazy unmount the node exits, where 0.5.0 ran on until its next flush.

**Tests.** `DiskFaultTest.changesNothingInADirectoryThatTakesThePathOfItsOwn` and `keepsItsRecordsIfAMissingFileIsBackAtTheNextOpening`, which failed before the fix.
