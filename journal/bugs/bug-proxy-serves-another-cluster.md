# A proxy served the first cluster that answered, and never another

**Found by** model testers of clients and of production setups. 0.7.0 has it.

**How it showed.** With one of three seeds in a staging cluster that had the same proxy secret, up to 8 of 16 starts acknowledged writes there. Conversely, after a lost cluster was restored, running proxies failed every request until they were restarted.

**Cause.** The proxy adopted the id in its first reply, and refused every other id from then on. It had no name to compare.

**Fix.**

- `ClusterSelector` needs most seeds for one cluster, or two and no contradiction. A seed that the first reply lists as an UP member counts without being asked, so a normal start still takes one request. A silent seed counts if it is a member, so one dead seed of two blocks no start.
- From feature level 6 the view has the cluster's name, which `--cluster-name` is compared with. A proxy that started below that level exits with 2 if the name then differs; a model tester found that it first kept serving.
- If no member has answered for 10 s and the same rule confirms another cluster of the same name, the process builds a new proxy. All connections close, so no watch or clock outlives its cluster.
- For that, a proxy's control connections name no cluster in their handshake. Each message still does, and the dispatcher drops all but the request for the view.
- A node no longer records a proxy of another cluster. It had listed it in `status`, and would have let it hold back the feature level.

**Rejected.** Exiting when seeds disagree, as a blank node does: one reused address would stop every proxy of the fleet at its next restart. Exiting with 1 for a new cluster needs a supervisor. Following any cluster of most seeds would move production to staging during a total outage.

**Cost.** A proxy without a name waits if its only answering seed does not know the silent ones. One that last saw a cluster below level 6 knows no name, and needs a restart after a restore, as its `/ready` says. Applications reach a new cluster before its restore, like those of nodes, so they must be stopped.

**Test.** `ProxyClusterChoiceTest`.
