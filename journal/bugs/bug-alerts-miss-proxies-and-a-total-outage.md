# The alert rules saw no proxied request, and no total outage

**Found by** a model tester of production setups. 0.7.0 has both.

**How it showed.** A proxy refused 3,000 of 3,000 reports, and no alert was pending. With all nodes down, only a warning was.

**Cause.** Only a proxy counted its clients' requests, and it listens on loopback. Every critical rule needed a series of a running node.

**Fix.** Each node exports the rates and the p99 of the proxies that follow it, from the reports that they already send. The rules and the dashboard use them. `TessalineClusterSilent` fires when the share of unavailable keys is absent.

**Rejected.** A job for proxies, which needs another listening address and the discovery of every application host. Counters, whose sum would fall whenever a proxy changes its node.

**Cost.** Six gauges per node. They cover 10 s, so a short burst can fall between two scrapes, and a proxy that changes its node counts twice for 5 s.

**What remains.** A proxy that reaches no node appears only in its own `/ready`.

**Test.** `AlertRulesIT`.
