# Credentials allowed more than the manual says, and local users could read the data

**Found by** a model tester of guards. 0.7.0 has all of these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A proxy's client password ran `CLIENT KILL` and `SLOWLOG RESET`. | Without an admin password everyone was an administrator. Only nodes excluded that combination. | That holds only if there is no client password either. | `AuthenticationTest` |
| Nodes with passwords but no cluster secret admitted a proxy without any credential. | Both sides proved the empty secret. | A client password also requires a proxy secret. | `ProxyConnectionTest.aNodeWithOnlyPasswordsAdmitsNoProxy` |
| Any local user found values in `ring.log`. | The directories took their mode from the umask. | A new root gets 700, and so do the subdirectories at each start if others have access. | `DataDirectoryTest` |
| One connection could try passwords as fast as it could pipeline them. | No delay | Each wrong password holds its connection for 0.1 s. | `AuthenticationTest` |

**Rejected.**

- Refusing to start such a proxy, or such nodes: both would stop working setups at the upgrade.
- Changing the mode of an existing root. A node adopts any directory, so that could lock other programs out of one such as `/data`.
- A limit on attempts per address. Behind a load balancer or on loopback, one application with an old password would lock out the rest.
- Closing the connections of a password that a rotation has removed. Pools keep theirs for days, and the rotation promises that no request fails.

**Cost.** Such a proxy needs an admin password for administration, and such nodes need both secrets for proxies. A backup agent that read `records/` as another user needs mode 750 and the group.

**What remains.** Without a cluster secret, a process that reaches the peer port can still join; the node now warns. A secret derived from the passwords would split the cluster during the upgrade.
A guesser can open new connections. Replayed datagrams, and a holder of the proxy secret who poses as a node without TLS, need new formats.
