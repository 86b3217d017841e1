# A paused replica answered stale reads although another rack's clocks had run

**Found by** a model that listed the known bugs of 0.7.0. The journal had both cases as [limits](../limits-of-any-server.md#a-running-process-is-paused), but no test showed them. The simulator now does; neither was run on real processes.

**How it showed.** The machine of replica A is paused with all its clocks, and its volume takes writes elsewhere. A then resumes beside replica B, which has missed those writes. B's time should end A's lease on the volume. Reads returned the old value in two cases:

| Case | Cause | Fix |
|---|---|---|
| The coordinator was paused with A, as a proxy on its host would be. | B's reply made it repeat the query, but with its own old time. The argument said that it "waits for the right time", which a plain read never did. | Its queries carry the time of the replica that is ahead, until that is no longer ahead or the local time steps. |
| Cluster time had stepped back by the length of the pause, and A's data loop had handled no query since. | `LeaseGuard` compared offsets, in which the two steps cancel. | The clock counts its steps, and the guard compares the count too. |

The guard now keeps the times of queries and of replies apart. Otherwise an earlier query from B would make its reply look known, and the coordinator would neither repeat its query nor pass the time on.

| Rejected, by argument | Reason |
|---|---|
| The coordinator waits for a round of clock readings | Every read would depend on cluster time, and on datagrams. |
| Pass on the highest time of any peer | One clock that is an hour ahead would hide a pause of a minute. |
| Also pass on the times in queries | Two wrong times would chase each other between the nodes, with an expiry at each hop. |

**Cost.** No format changed. While a node advertises a time that is over 0.5 s ahead, each coordinator that reads from it causes one probe of the disk on the other replicas that it queries.

**What remains.** A query of release 0.6.0 has no time, so the first case stays until an upgrade from that release is complete. Coordinators of 0.7.0 keep it too.
A peer whose clock was ahead by exactly the length of the pause, and was corrected without any message to A's data loop in between, still looks unchanged.
The guard then gets the same input as from a peer that stays ahead, so only a probe for each batch of such a peer would cover it. Neither case has a test.

**Tests.** Two in `DetachedVolumeScenarioTest`, which failed `P2_FRESH_READ`, and the mutations `query-omits-leading-time` and `lease-ignores-opposite-steps`.
