# H72: a burst of refused clients took every descriptor

**Found by** `OverloadIT.idleConnectionsLeaveDescriptorsForPeers`, which counted 975 of 1,024 descriptors in one CI run. 0.5.0 has it too.

**How it showed.** A node with a limit of 1,024 open files was paused while 4,000 clients connected. On resuming it held 818 to 1,024 descriptors for a moment, against 526 afterwards, and once logged `Too many open files`.
Storage and peers can open nothing at such a moment.

**Cause.** `AcceptLimiter` released a refused connection when its channel closed. The JDK closes the descriptor only at the next select of the channel's loop, and Netty runs queued tasks for up to a second without one.
Each release let the listener queue another refusal, so the loop did not select.

**Fix.** The release is a scheduled task of the channel's loop, which runs after its next select. The peak was then 573 to 575 in six runs.
The peer and HTTP ports accept and close on one loop, so they select between two batches.

**Cost.** One scheduled task per closed connection.

**Test.** `AcceptLimiterTest`, which counted 120 descriptors before the fix, against a bound of 49. `OverloadIT` is unchanged.
