# A write overtook a redirected one that its client had not read, or had to resend

**Found by** a model's review of the stated limits, and reproduced by tests with one node. 0.7.0 has both.

| Case | Cause | Fix |
|---|---|---|
| A client pauses for over 1 s with an unread `MOVED`, the slot returns, and it sends a later write before it reads. The repeated write then wins. | The second for the repetition began when the redirect was written. | It begins at the connection's first command after that. Jedis, redis-py and go-redis read all replies before a call, so they keep the old rule. |
| The target dies just after a redirect. A later command waits here, and the library resends the earlier one behind it. | Waiting assumes that the repetition goes elsewhere. | `NOTREADY` if the target has left the map within a second of the redirect. |

The first case was once left open, because the node would have had to redirect to the former target again. Such commands now wait instead, so that objection no longer held.
An idle connection still releases its old map: it keeps one more bit per slot for the targets that have changed.

The review also listed a command on several slots, and a read whose slot has returned. Both were already delayed or refused, as `RedirectorTest.multiSlotCommandDoesNotOvertakeARedirectedRead` shows.

**Rejected.** Refusing after a longer silence too. In a rolling restart every former target leaves the map, so a client with one key would get an error at each return of its slot.

**Cost.** If a connection's last reply was a redirect, its first command on that slot after the slot has moved again waits 1 s.

**What remains.** A client that keeps sending for 1 s without reading, and a target that dies during the wait.

**Tests.** `RedirectTest.laterWriteFollowsARedirectThatStaysUnread`; `RedirectorTest.silenceOfAnAsynchronousClientDoesNotEndTheWaitForARedirectedCommand`, `commandIsRefusedIfTheTargetOfARecentRedirectHasFailed`.
