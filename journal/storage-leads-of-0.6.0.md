# Leads on storage that showed no bug

A model tried these for 0.6.0.

| Lead | Attempt | Result |
|---|---|---|
| A transient read error during an opening counts as corruption. | A preloaded library failed the Nth `open`, `read`, `pread`, `fread`, `access` or `opendir` in the directory, or RocksDB's Nth `stat`, once with EIO. N took all 282 values of an opening. | Each opening succeeded or exited. The next one found the records and the metadata intact. |
| A failed reopening leaves the tables closed. | The same for the 169 calls of a load that reopens the tables after a failed sync | The store was readable and writable again each time, with no further write and no restart. |
| A replica lacked 6,209 writes 11 s after a disk fault. | One of three nodes had a full disk for 8 s of writes, twice. | Its log had 93% of the missed bytes within 1.4 s of the fault's end. Other faults were not tried. Reads do not depend on that replica meanwhile. |

The sweeps take minutes, and are not kept as tests.

An unchecked exception would have ended the scrub silently. No input that causes one is known, so there is no test; it is now logged, and the step is repeated.

**Power loss was not emulated on the final code of 0.6.0.** The emulation mounts a file system on a loop device, and those did not work on the machine of the last checks.
