# `init` does not finish with a founder of an earlier release

**Found by** a model tester of membership and ownership, as a lead. It was confirmed once on real processes. **Open; no fix was built.**

**Symptom.** With two founders of 0.6.0 and one of 0.5.0, `init` through a new one waited for the old one until its timeout of 90 s. The other two served, and showed it as DOWN.

**Cause.** A cluster begins at the feature level that its initiator supports, which the old founder cannot read. A candidate does not state its level. 0.4.0 did the same to 0.3.0.

**Left to try.** Begin at the oldest served level, and let `FeatureLevelTracker` raise it. Every new cluster would then run its first moments on the old formats, which needs more testing than was left for this release.

**Test.** `ClusterCreationTest.founderOfAnEarlierReleaseBecomesAMember` is expected to fail.
