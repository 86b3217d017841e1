# H43: a fresh command was refused just after its replicas had returned

Found by `FaultToleranceIT.killedNodesLoseNoWrite`, in which one request got `NOQUORUM` after every key had been read back. The fix of H3 introduced it.
The cause comes from the code and the times in the logs; the failure was seen once.

**Cause.** For 300 ms after reading resumes, input is dated at the start of the suspension. An outage in which an owner had refused requests still counted after a quorum had ended it,
for any request dated before its last timeout. Together they refused a new command without trying it.

**Fix.** An ended outage counts only for requests that were read before its last timeout.

**Cost.** If the same owners serve some ranges and refuse others, input that waited in the socket can take one more timeout to fail.

**Test.** `TimeoutHistoryTest`.
