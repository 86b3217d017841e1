# W33: `restore --match` named keys that clients were writing, and advised reverting them

Found by a model tester of the change to [W21](bug-W21-times-miss-writes-above-future-reports.md) that introduced it: 24 of 6,000 keys. No release has it.

**Cause.** A `SET` above a future timestamp stores its write time before the key, so a running one looked like one that had failed.

**Fix.** A key whose write time is unknown is read again after the request timeout. If its record has changed, it was written during the command, and stays without a message. The error now says that a named key's write may be a good one.

**Cost.** One request timeout for each batch of up to 1,024 keys that has such a key.

**Test.** `EndedJobTest.aRestoreNamesNoKeyWhoseWriteTimeARunningSetHasReplaced` failed before the fix.

**The fix could hide a bad value.** A model reviewer saw that an earlier `UNCERTAIN` write also changes the record, if only the second read meets it. The key then stayed unnamed, with exit code 0.
Only one replica is outside the first read's quorum, so that explains one change. A changed record of unknown write time is now read a third time, which costs its batch another timeout.
`RestoreSelectionTest.aRestoreNamesAKeyWhoseEarlierFailedSetAppearsBetweenItsReads` failed before that.
