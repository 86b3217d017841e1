# H53: without a quorum, a pipeline's last errors came after up to 2.9 s

**Found by** a model tester of clients and requests. The fix of [H3](bug-H2-H3-waits-and-deadlines.md) had both causes, so no release has them.

| Cause | Fix | Test |
|---|---|---|
| On a node without cluster time, the first report waited 1.2 s and ran no round. The outage was recorded only from then on, and replaced the connection's own record of that timeout. | While the key's replicas fail, the longer of the two counts. | `TimeoutHistoryTest.waitBehindATimeoutOfTheSameClientCountsWhileTheOwnersFail` |
| A second suspension of reading replaced the date of input that had waited in the socket during the first. | The date stays until the parser has passed that input. | `LateCommandTest.secondSuspensionDoesNotPostponeTheDeadlineOfInputFromTheFirst` |

**Cost.** On failing replicas, a command behind a long backlog can be refused sooner.
