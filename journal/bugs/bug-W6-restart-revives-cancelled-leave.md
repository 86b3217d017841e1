# W6: a restart revived a cancelled leave

**Found by** a model tester of membership.

**Symptom.** A healthy node started as LEAVING, handed off its data and exited: once after a clone had run, and once from an old disk while no peer answered.

**Cause.** (1) A raised generation was stored with the state of the process's start, which won a tie against the member table. (2) A start published the directory's state under a new generation, which outranks everything in gossip.

**Fix.** (1) The present member is stored, and the table wins a tie. (2) A process that no peer answered withholds its gossip entry. It asks with the existing `Request` and `ReceiptRequest` messages until a peer shows its copy, takes that state if it is later, and only then publishes. A start now keeps the member's version. The version decides which state is later (see W19), so several starts in a row without a peer change nothing either.

Ordering gossip itself by version would let generations go backwards in the peers' tables. Not starting until a peer answers would take `status` away from a cut-off node. If the first peer to answer has missed the cancel too, the old state is published. Each peer that holds a higher version then sends it to the node before it merges the new generation, and the node publishes that state again.

**Cost.** One round trip before the first gossip of such a start. No message format changed.

**Tests.** `NodeLifecycleTest`: `restartAfterACloneKeepsACancelledLeave`, `oldDiskThatStartsCutOffDoesNotReviveACancelledLeave`, `oldDiskBesideAPeerThatMissedTheCancelDoesNotReviveTheLeave`.
