# L77: a recovery missed the loss of a source that restarted twice

**Found by** a model tester of the fix of [L68](bug-L68-recover-loses-its-source.md). That fix was incomplete.

**Symptom.** The only source started without its `records/` while it was cut off, and restarted once more before the link returned. The recovery finished without its records.

**Cause.** The node kept its metadata, so it still reported a copy. Only its first process after the loss starts stale, and no recovering node heard from that one.

**Fix.** A recovering node also stops if the source's generation has risen by more than one between two answers. Range reports carry no generation, so it waits until gossip names the process that answers. No message has changed. [L78](bug-L78-recovery-source-on-an-old-directory.md) has replaced this rule.

**Cost.** After two harmless restarts of a source between its answers, the operator must run `recover` again.

**Test.** `RecoveryScenarioTest.recoveryStopsIfAnUnobservedProcessOfItsSourceLostTheRecords` failed with a stale quorum, with prompt and with late gossip.
