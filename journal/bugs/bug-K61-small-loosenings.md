# K61: five small loosenings of tests

**Found by** the audit of 0.5.0's changes to tests. A model read each again.

| Loosening | Result |
|---|---|
| `RoutingTest` delayed stores in place of a slow disk. | Restored: `queriesAvoidAReplicaWithASlowDisk` is the former test, beside the later one. |
| `ShareControllerTest` allows seven samples, not six. | It now pins every sample, so at most 1/64 of the share remains after six. It fails if one step is smaller, which the former test allowed. The seventh sample is the product's design: any overload builds a queue, so the first decrease is small. |
| `MessageFuzzTest` skips a node that has left. | Only the replaced node may have left; any other fails the test. That assertion was not seen failing. |
| The rate search repeats its first two trials. | Stays. It only chooses a rate, which must then pass a run of the full length. |
| `bin/test` runs 30 seeds, and skips `slow` and `external`. | Stays, for its limit of 10 minutes. CI runs all 300 seeds and both groups. |
