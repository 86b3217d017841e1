# T4: `leave` reported success for a node at a new address

**Found by** a model tester of membership.

**Symptom.** The leaving node restarted at another address, and `leave` said that its data directory could be deleted.

**Cause.** The command identified the member by name and address, and took the absence of that pair as the confirmation.

**Fix.** It follows the name and rack, which determine the member, and believes only nodes of the same cluster. It keeps waiting while a peer reaches the LEAVING node.

**Cost.** None.

**Tests.** `DepartureMonitorTest`.
