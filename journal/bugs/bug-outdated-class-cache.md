# A lead: a node could run the classes of the release before an upgrade

**Found by** a model tester of operations, by reading. A model confirmed the JVM's part on Temurin 25.0.3: with its jar replaced, a small program still ran its former class from the cache.

**Cause.** Nodes of up to 128m start from a class cache, which the launcher renewed only if the jar was newer. An archive's files keep the time of their build, so after unpacking one over
an installation the cache looked current. In a directory that had become read-only it was used in any case.

**Fix.** The cache's name has a checksum of the project's jars, and a new cache deletes the others.

**Cost.** One checksum of a few MB per start.

**Test.** `LauncherTest.classCacheIsRenewedAfterAJarIsReplacedByAnOlderFile`, which failed before the fix.
