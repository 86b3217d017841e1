# T7 and K14: dead members stayed UP after most nodes failed

**Found by** a model tester of large clusters.

**Symptom.** With 12 survivors of 150 nodes, 120 dead members stayed UP, `/ready` answered 200, and `remove` refused them.

**Cause.** A verdict needs two accusers among the next 32 members, and most dead members had none.

**Fix.** A node that is isolated, is alone in missing a subject, or sees over eight accusations probes a sample of the members (`MemberSurvey`). If most answer, it stops. Otherwise it keeps probing all, and regards the silent ones as DOWN while they are the majority. Like isolation, that is not gossiped and never lets a replacement remove a node.

**Cost.** While over eight nodes are accused, each node sends 64 probes every 20 s. A node in a minority sends up to 128 per second.

**Tests.** `FailureDetectionTest.fewSurvivorsMarkEveryDeadMemberDown`.
