# L5: `prune` deleted the data of archived backups that it kept

Found by a model tester of backups, with a mock of S3 and a rule that archives objects.

**Cause.** `S3Store` reported an archived object as absent. `Pruner` took the manifest for one that another pruning had deleted, and removed its files. `Catalog` took it for a
damaged one, which could be old even if it was the last backup of a lost cluster.

**Fix.** An archived file has its own exception, and exists. An archived backup protects its own data directory and all earlier ones, and is never old.
That alone would stop all pruning under such a rule. So a backup that is made under one gets a marker, whose name says that it is a full one and of which cluster.
Earlier releases ignore it. Failing `prune` instead would have failed the nightly job every night.

**Cost.** An archived backup without the marker stays until the operator deletes its manifest, and `prune` says so.

**Tests.** Three in `PrunerTest`, with `Archived` in their names.
