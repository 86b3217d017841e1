# T3: `check-stop` approved a receiver whose source was removed

**Found by** a model tester of membership.

**Symptom.** The source of a handoff died and was removed. A restart of the receiver, which `check-stop` had approved, refused writes until its rebuild ended.

**Cause.** The witnesses keep the entry "owner a1, pending a2" until the takeover ends, and the majority counted both. The two healthy replicas were 2 of 4.

**Fix.** A departed owner is not counted beside a pending node. It is no longer a replica, and a store still needs two racks. That makes the answer of `check-stop` true; refusing the stop would have kept the outage for a crash.

`QuorumRuleTest` asserted the old count. It now asserts the new one, and that the departed owner's own reply does not count either.

**Cost.** None.

**Tests.** `HandoffScenarioTest.writesSucceedWithoutTheReceiverOnceTheOwnerIsRemoved`.
