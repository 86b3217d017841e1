# H36: `export` and `import` took a cut-off node of 0.5.0 for another cluster

Found by a model tester of the fixes to backups. The fix of L12 introduced it.

**Symptom.** During an upgrade, one `--host` was cut off from its peers. The command exited 1 with "belong to different clusters".

**Cause.** A node of 0.5.0 has no cluster id, so its list of nodes is compared. A cut-off node lists only itself.

**Fix.** A node that shows neither another node nor a cluster id is unknown, not foreign. The command does not use it, and fails over.

**Left.** While 0.5.0 nodes remain, a whole cut-off rack, or a cut-off 0.6.0 node that is the first host, still gives that refusal. Nothing then shows that the hosts share a cluster, so the command refuses.

**Test.** `NodeClientTest.aPipelineSkipsACutOffNodeWithoutClusterId`.
