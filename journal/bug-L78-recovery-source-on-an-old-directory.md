# L78: `recover` accepts a source that restarts on an old directory

**Found by** a model tester of storage and recovery, in the fix of L68. **Open; no fix was tried.** 0.5.0 has no such guard at all.

**How it showed.** Two racks were wiped. The only source restarted once on an old copy of its directory, and reached no peer for 2 s. The command exited with 0, and 865 of 1,000 keys were nil. It still shows after the fix of L77.

**Cause.** No peer tells the node that its directory is old, so it starts UNPROVED and not STALE, and reports a copy. `Recovery.hasLostCopy` is then false.

**Fix to try.** Stop at any new process of a source, and repeat the request only after a proved restart. That costs a second command after each reboot of a source.

**Test.** `RecoveryScenarioTest.recoveryStopsIfItsSourceRestartsOnAnOldDirectoryWhileItReachesNoPeer` is expected to fail.
