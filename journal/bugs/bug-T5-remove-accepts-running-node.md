# T5: `remove` removed a running node

**Found by** a model tester of membership.

**Symptom.** Sent through a node whose UDP was blocked, `remove` removed a member that every `status` showed as UP.

**Cause.** A node that hears no datagrams regards all others as DOWN. `status` also counts an answer over TCP, and `remove` did not.

**Fix.** A node that hears nobody refuses the command. Any other asks the member over TCP first (`RemovalProbe`). No quorum is needed.

**Cost.** `remove` takes 1 s longer. A sole survivor can remove nodes only once a second node runs, which it needs for a rebuild anyway.

**Tests.** `NodeLifecycleTest.refusesToRemoveARunningNodeWhileDatagramsAreBlocked`.
