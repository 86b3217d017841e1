# L52: a command on several slots replaced another slot's redirect target

**Found by** a model tester of the request fixes, by reading, and confirmed by a test with one node. The fix of [L31](bug-L31-redirected-command-on-several-slots.md) had caused it, and no release has it.

**How it showed.** A stopping node redirected `SET a 1` to one node and `SET b 1` to another. After `MGET a b`, it redirected `SET b 2` to the first node, where nothing ordered it after the repeated `SET b 1`.

**Cause.** `RecentRedirects.tryAddSlots` gave every slot of the command the command's target, also a slot that had one.

**Fix.** A slot keeps its target. Commands of one slot, and commands with the same first key, thus reach one node.

**What remains.** The command on both slots has no order with the commands of `b`. It has none under the new map either, where the library sends it to the node of its first key.
Refusing it was considered. Only slots are recorded, so a `DEL` of many keys would then fail in a graceful restart although it shares no key with another command.
Recording keys would narrow those refusals, but could not give the order: once the client has the new map, it sends the two commands to different nodes without any redirect.
The manual of 0.5.0 promised the same target for the later commands of a redirected command's slot. That still holds for every command of one slot; one on two slots with different targets can reach only one of them.

**Cost.** None.

**Test.** `RedirectTest.commandOnSeveralSlotsKeepsTheTargetOfEachRedirectedSlot` failed before the fix. `commandOnSlotsWithDifferentTargetsIsNotRedirected` is expected to fail.
