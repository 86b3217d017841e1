# L12: `export` and `import` mixed two clusters

Found by a model tester of backups: with one foreign address in `--host`, both exited 0 and missed a quarter of the keys.

**Cause.** They never compared their hosts.

**Fix.** `ClusterIdentity` compares all hosts at the start, and every new connection. `INFO` now has the cluster id, which the read-only password can read. Nodes of 0.5.0 lack it,
so a common node id in `CLUSTER NODES` counts too. That alone is not enough, since a node that is cut off lists only itself. It costs two commands per connection.

**Test.** `NodeClientTest.aPipelineFailsOverOnlyWithinItsCluster`.
