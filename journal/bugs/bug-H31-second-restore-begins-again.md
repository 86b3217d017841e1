# H31: a second `restore` began a finished one again

Found by a model tester of the operator's tools. The restore was repeated while the first command still ran. After that one had exited 0, the second made all nodes refuse reads for 15 s.

It has the cause and the fix of [L7](bug-L7-abandoned-restore-continues.md). A repeated command joins the run of the first, and either one completes it. A finished run cannot begin again, so the other command only reports success.
Letting the second command supersede the first was built before; it was safe, but failed a restore that was about to finish.

**Test.** `RestoreTest.aRunThatHasFinishedOrWasSupersededDoesNothingEvenAfterARestart`, and `BackupIT.twoCommandsShareOneRestore`.
