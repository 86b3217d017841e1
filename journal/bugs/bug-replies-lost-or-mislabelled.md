# Two commands that had run lost their replies

**Found by** a model's review of the request fixes, and confirmed by tests with one node. Neither has a row ID.

| Fault | Fix | Test |
|---|---|---|
| A cut-off node closed a failing connection of redis-py while earlier replies of the same pipeline were still in the loop's encoder. | It flushes them first. | `RedirectTest.cutOffNodeDisconnectsAFailingConnectionOfRedisPyWithFewKeys` |
| An administrative command whose reply found no room for 5 s got `OVERLOADED`, "not applied", although it had run. | It gets `UNCERTAIN`, with that explanation. | `ConnectionLimitsTest.adminCommandWithoutRoomForItsReplyIsNotReportedAsUnapplied` |

Neither fix has a cost for other requests.
