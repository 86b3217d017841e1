# A late purge brought back a revision, and an ended job revived a deleted key

**Found by** seed 9211686, the only failed safety check in about 50,000 seeds before the release of 0.7.0. The cause is new in that release.

**How it showed.** A job read a deleted key, and its write was delayed by 6 s. The job ended, and a client deleted the key again. That tombstone was purged. A purge of the first tombstone then stored its
pending form on all replicas, where the key was absent by then. The delayed write found the revision of its ticket, and stored its value. `WATCH` uses the same comparison.

**Cause.** A tombstone pending erasure kept the revision of its ordinary form. The [merge rule](../tombstones.md) makes such a late record harmless for values, and it already had no floor, but nobody had applied that to revisions.

**Fix.** Its revision is its flagged version, and it fails after any purge, like that of an absent key. No format changed.

**Rejected.** Giving it the revision of an absent key would match a ticket from before the key's whole life, until the purged round rises. Matching no revision at all would make a job retry for as long as the erasure waits.

**Tests.** `KeyRevisionTest`, with two mutations. The seed passes.

**This fix was incomplete,** and [a later one](bug-read-restores-the-revision-of-a-late-purge.md) has replaced it with the first rejected option.
