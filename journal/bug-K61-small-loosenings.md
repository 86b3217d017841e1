# K61: five small loosenings of tests

**Found by** the audit of 0.5.0's changes to tests. A model read each again.

| Loosening | Result |
|---|---|
| `RoutingTest` delayed stores in place of a slow disk. | Restored: `queriesAvoidAReplicaWithASlowDisk` is the former test, beside the later one. |
| `ShareControllerTest` allows seven samples, not six. | Stays. The product's first decrease was made smaller on purpose, since any overload builds a queue, and the test has no clock or slack. |
| `MessageFuzzTest` skips a node that has left. | Stays. A stopped process cannot be asked to leave, and only that stop reason is skipped. |
| The rate search repeats its first two trials. | Stays. It only chooses a rate, which must then pass a run of the full length. |
| `bin/test` runs 30 seeds, and skips `slow` and `external`. | Stays, for its limit of 10 minutes. CI runs all 300 seeds and both groups. |
