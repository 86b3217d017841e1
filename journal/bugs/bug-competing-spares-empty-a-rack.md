# Two competing spares could both release the tokens of a dead node

**Found by** a model tester on healing, by reading. The simulator reproduced it.

**How it showed.** Two spares took the tokens of a dead node at once. The one with the lower precedence excluded it, and then released the tokens to the other. That one got heartbeats but no gossip for 10 s, and released them too.
The rack was left without a member until an operator added a node. No record was deleted, since a copy goes only after a successor votes.

**Cause.** The witnesses refused their consent with "the node is not DOWN", both for a node that had returned and for one that was already excluded. Only the first is a reason to give up.

**Fix.** The second case has a refusal of its own, on which the spare keeps the tokens until gossip shows it the outcome.

**Rejected.** A longer wait before the release only needs a longer gap in gossip, and delays the ordinary case in which the node has returned.

**Cost.** None. A witness that runs 0.7.0 still gives the old refusal.

**Test.** `SpareReplacementTest.competingSparesDoNotBothReleaseTheTokens`.
