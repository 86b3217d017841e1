# L4: `recover` did not wait for a paused survivor

**Found by** a model tester of membership.

**Symptom.** The only remaining replica paused for 15 s during `recover`. The other nodes voted with nearly empty copies, and the survivor then deleted its own: 1,896 of 4,000 keys were lost.

**Cause.** `Recovery` waited only for silent nodes that were UP. A second cause came from reading, and the simulator confirmed it: merging a complete copy erased the records just merged from a partial receiver, whose purged round is not inherited.

**Fix.** A recovery waits for every candidate that has not departed. It then searches and merges a second time, which restores erased records. The second search also covers a copy that moves within its rack between two replies of the first; that race has no test.

**Cost.** A node that dies during a recovery blocks it until it returns or is removed. The second pass transfers only differences.

**Tests.** `OperatorExitScenarioTest`: `recoverWaitsForASurvivorThatIsDown`, `recoverKeepsAWriteThatOnlyAPartialReceiverHolds`.
