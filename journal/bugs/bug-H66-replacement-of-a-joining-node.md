# H66: the replacement of a dead JOINING node did not remove it

**Found by** a model tester of membership and ownership, as a lead. The simulator confirmed it; it was not run on real processes.

**Symptom.** The new node became NORMAL, and the dead one stayed a JOINING member until an operator removed it.

**Cause.** Of two JOINING nodes, the lower id wins a token set. If that was the new node, it could finish its join from the live owners before it first looked at its predecessor, and only a JOINING node replaced one.

**Fix.** A process that began as JOINING also replaces a JOINING predecessor once it is NORMAL. The conditions of the removal are unchanged. A process that began as NORMAL does nothing, since its `replace` setting may be left over.

**What remains.** If the new node restarts between the end of its join and the removal, `status` shows the old one as DOWN, and `remove` ends that.
`ReplacementTest.deadJoiningPredecessorIsRemovedAfterItsReplacementRestarts` is expected to fail. The restarted node sees what a NORMAL node with a leftover setting sees when a
new node of that name joins to replace it, and a wrong guess would make that node depart. Telling them apart needs the predecessor's id on disk, which is not worth a new format.

**Cost.** None.

**Tests.** `ReplacementTest.deadJoiningPredecessorIsRemoved` failed for one order of the ids. `leftoverSettingOfANormalNodeDoesNotRetireItsOwnReplacement` covers the limit.
