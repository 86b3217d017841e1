# H36: `export` and `import` took a cut-off node of 0.5.0 for another cluster

Found by a model tester of the fixes to backups. The fix of L12 introduced it.

**Symptom.** During an upgrade, one `--host` was cut off from its peers. The command exited 1 with "belong to different clusters".

**Cause.** A node of 0.5.0 has no cluster id, so its list of nodes is compared. A cut-off node lists only itself.

**Fix.** A node that shows neither another node nor a cluster id is unknown, not foreign. The command does not use it, and fails over.

A whole cut-off rack, or a cut-off 0.6.0 node beside 0.5.0 nodes, also shares no id with the others. So a node that shares none, as the first never does, must serve a read before its list of nodes counts.
Two different cluster ids are an error in any case.

**Cost.** One `EXISTS` of a random key per command.

**Tests.** In `NodeClientTest`, `aPipelineSkipsACutOffNodeWithoutClusterId` and `aPipelineSkipsACutOffFirstHostThatSharesNoIdWithTheOthers` failed before the fix.
