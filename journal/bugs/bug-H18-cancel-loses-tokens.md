# H18: `cancel` of a blocked leave lost the tokens

**Found by** a model tester of membership.

**Symptom.** a3 took the set of the leaving a2 and crashed. After `cancel`, a2 gave the set up in half of all clusters.

**Cause.** The preference for a returned leaver was local and lasted 10 s. Then the lower id won.

**Fix.** `TokenSets` has a gossiped precedence, which a cancel raises and which ranks above the id. It is not raised against a holder that has cancelled meanwhile, so a second `cancel` of a cancelled replacement leaves the old node its set.

**Cost.** A new format of token sets, used from feature level 4 and only after a cancel. Below that level the old preference remains.

**Tests.** `ReplacementTest`: `cancelledLeaveKeepsItsSetAgainstADeadHolder`, `secondCancelOfAReplacementLeavesThePredecessorItsSet`.
