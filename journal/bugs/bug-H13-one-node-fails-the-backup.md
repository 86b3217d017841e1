# H13: one node that was cut off failed the whole backup

Found by a model tester of backups, in two forms.

| Fault | Cause | Fix |
|---|---|---|
| No links to its peers | The command took that node's member list, in which all others were DOWN. | It takes the first list with UP members in two racks. |
| No access to the store | Healthy workers ended when no range was waiting. The faulty node failed its range, and could take it first in the next round too. | A worker waits while a range that it could take is running. |

A node that hangs on the store still delays the backup by a minute.

**Tests.** `FaultyMemberTest`.
