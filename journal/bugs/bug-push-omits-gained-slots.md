# SMIGRATED omitted the slots that a node had gained

**Found by** a model tester of clients. 0.7.0 has it.

**How it showed.** node-redis ran blocks through a rolling restart. The second node's push omitted the 2,731 slots that it had got from the first, and up to 52 calls failed.

**Cause.** While a push was withheld, the subscription did not record the node's present slots. The client had learned of them from the other node.

**Fix.** A withheld poll adds them. A node without slots also names all that it has had in its last 64 changes, which covers those held only between two polls. Naming a slot that the client already sends elsewhere does no harm.
A push that finds a command waiting is now sent after it, and not at the next check 2 s later.

**Cost.** A longer last message.

**Test.** `RedirectorTest.lastPushNamesTheSlotsThatTheNodeHasGainedWhileItWithheldPushes`.
