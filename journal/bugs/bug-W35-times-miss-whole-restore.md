# W35: times that enclose a restore of the whole cluster selected nothing

Found by a model tester of the fix of [W30](bug-W30-times-miss-restored-reports.md): all 200 keys kept the wrong backup's value, and the command exited with 0.

**Cause.** A load keeps the versions of the backup, and stores no job time.

**Fix.** The command refuses such times, and advises omitting `--changed-after`. A job time per key would have doubled every restored cluster's records.
Instead each node keeps the backup id and the start time of the last restore that it began, and passes them to its peers with the number of the last ended restore, so new nodes learn them too.
The same backup, and a later backup of the restored cluster, cannot undo that restore, and are accepted with any times.

**Limit.** Earlier releases stored no such time, so times that enclose one of their restores are accepted.

**Cost.** One request to each member for a command with `--changed-after`, and about 40 bytes in the description of a copy in a restored cluster, at feature level 4.

**Tests.** `ClusterRestoreTest.timesThatEncloseTheRestoreOfAnotherBackupAreRefused` and `RestoreTest.theStartOfARestoreOutlastsRestartsAndItsNodes`. The first replaces an expected failure that required the keys to be selected.

**Since 0.7.0.** Such a restore preceded the upgrade, and [earlier times need a flag](../jobs-on-proposals.md#times-from-before-the-upgrade).
