# A proxy kept the limit on event times of its start

**Found by** a model tester of clients. 0.7.0 has it.

**How it showed.** After `--max-event-time-lead-ms` was lowered to 5 s on all nodes, a proxy accepted a report 4 minutes ahead, which hid the next correct one.

**Cause.** Each view had the present value, but `TimeAdmission` had copied the first into a final field.

**Fix.** `ReplicationSettings` holds a supplier, which in a proxy reads the latest view. Of the rest that a proxy takes from nodes, the feature level and the key count were already followed, and the id and the racks are fixed for a cluster.

**Rejected.** The minimum over all nodes: a proxy hears one node at a time, and during such a restart the nodes differ among themselves too.

**Cost.** One volatile read per use.

**Test.** `ProxyTest.appliesTheLimitOnEventTimesThatTheNodesHaveNow`.
