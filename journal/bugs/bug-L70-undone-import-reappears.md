# L70: values of an interrupted import appear after its undo

A lead of a model tester of backups, reproduced on real processes: the node of an import was cut off, `restore --match` enclosed the import and exited with 0, and 128 of 10,000 keys got the import's value when the node returned.

**Cause.** Only that node held those stores. The restore saw each key's earlier write, which was outside its times, and so wrote nothing that exceeds them. A key that equals the backup is written again, and is not affected.

**Fix.** Such a key has an open reservation. The command counts these keys, and exits with 1 if there are any while a member is DOWN. Its repetition after the node's return finds the values by their times.

**What stays open.** The command exits with 0 if the node that holds the store is not DOWN: just after its return and before repair has spread the record, or while it only delays the store.
An `UNCERTAIN` write of a client has no reservation, and can appear likewise. Two ways to exceed the store were rejected without being built, because most open reservations of a killed import have no store at all:

- Restoring the key replaces a good value that the import never touched.
- Writing the current value above the reservation makes the key ignore reports up to the reserved time, which may be minutes ahead.

**Cost.** While a node is DOWN, any unfinished write of a matching key that the times exclude gives exit code 1, also one of a job outside the times. All selected keys are restored first.

**Tests.** `RestoreSelectionTest.aRestoreCountsAKeyThatAnInterruptedImportMayStillStoreAndItsRepetitionUndoesThatStore` and `BackupRestoreCommandTest.unfinishedWritesFailTheCommandOnlyWhileANodeIsDown`.
`RestoreSelectionTest.theDelayedStoreOfAnImportDoesNotAppearAfterARestoreThatEnclosesIt` was expected to fail.

**Since 0.7.0.** A restore [changes the revision](../jobs-on-proposals.md) of every matching key and keeps its floor, so the warning is gone. That test passes, as does `theUncertainSetOfAnAbsentNodeDoesNotAppearAfterARestoreThatEnclosesIt`.
