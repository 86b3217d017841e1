# H12: a node behind a slow link never received a value of 8 MiB

**Found by** a model tester of the request path, on real processes.

**Symptom.** Behind 10 Mbit/s, a node that had missed three values of 8 MiB was not ready after 150 s. Its link carried 70 MiB, of which it stored nothing.

**Cause.** A receiver acknowledged only complete frames, and a sender closes a connection that is silent for 4.5 s. A record is never split over frames.

**Fix.** A receiver also acknowledges while parts of a large frame arrive. Counting the sender's own progress would not do, since its socket accepts bytes for a peer that is gone.

**Cost.** One empty frame every 0.5 s during such a transfer. The receiver must run this release.

**Test.** `PeerNetworkTest.deliversLargeMessageOverSlowLink` failed before the fix.
