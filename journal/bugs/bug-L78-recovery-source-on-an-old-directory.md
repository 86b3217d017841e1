# L78: `recover` accepted a source that restarted on an old directory

**Found by** a model tester of storage and recovery, in the fix of [L68](bug-L68-recover-loses-its-source.md). 0.5.0 has no such guard at all.

**How it showed.** Two racks were wiped. The only source restarted once on an old copy of its directory, and reached no peer for 2 s. The command exited with 0, and 865 of 1,000 keys were nil.

**Cause.** It was the third bug, after L68 and [L77](bug-L77-source-restarts-twice.md), with one cause. A recovery learned its sources from their answers, and then looked for signs of a loss: a stale start, a missing copy, or two generations.
An old directory shows none of them, and a source that is lost before its first answer is never known.

**Fix.** The burden of proof is reversed, and the three signs are deleted.

- The command first asks every member for its process, log position and copies. The request names those processes, and a recovering node stops at any other.
- A process reports the predecessor whose restart proof it started with. The command repeats the request only if that is the process that it saw last, and the position has not fallen. Otherwise it exits with 1, at once if the node has held a copy.
- It checks once more after the last status, so it cannot succeed before every member has shown its process.

Both messages gain optional fields at feature level 5. Below it, the command treats every new process as unproved, and a recovering node takes the processes from gossip. If gossip is behind, it stops, and the command repeats the request.

| Rejected | Reason |
|---|---|
| A proof and a generation that is higher by one | An old directory that reaches no peer reuses a generation, and its next restart has a proof. |
| Accepting a reboot if the position has not fallen | Each start raises the position, so an old directory can pass it. |
| Letting a recovering node accept a proved successor itself | It would repeat the command's logic on every node, to spare one request. |

**Cost.** A reboot of a source needs a second command. Any restart near a range ends its recovery, so the command must keep running to repeat the request. What was copied is kept.

**Tests.** The two cases of `RecoveryScenarioTest` that were expected to fail pass. `recoveryContinuesIfItsSourceRebootsWithItsRecords` required the rule that was given up; its successor requires every key after a second request.
`RecoveryScopeTest` and `RecoveryMonitorTest` cover the command, and `DamagedMetadataIT.recoveryFailsIfItsSourceReturnsWithoutItsVolume` its exit code on real processes.
