# L52: a command on several slots replaced another slot's redirect target

**Found by** a model tester of the request fixes, by reading, and confirmed by a test with one node. The fix of [L31](bug-L31-redirected-command-on-several-slots.md) had caused it, and no release has it.

**How it showed.** A stopping node redirected `SET a 1` to one node and `SET b 1` to another. After `MGET a b`, it redirected `SET b 2` to the first node, where nothing ordered it after the repeated `SET b 1`.

**Cause.** `RecentRedirects.tryAddSlots` gave every slot of the command the command's target, also a slot that had one.

**First fix, in 0.6.0.** A slot kept its target. The command on both slots followed one of them, and had no order with the other's commands. Refusing it was rejected then:
only slots were recorded, so a `DEL` of many keys would have failed in a graceful restart although it shared no key with another command.

**Fix.** Redirects now record their keys, and the command is [refused](../multi-slot-commands.md) if one of its keys has a redirected write. It never changes a record.

**What remains.** Under any map, a library sends the command to the node of its first key, and commands on its other keys to other nodes. So cluster mode gives it no order, as the manual says.

**Tests.** `RedirectTest.commandOnSeveralSlotsKeepsTheTargetOfEachRedirectedSlot` and `commandOnSlotsWithDifferentTargetsIsRefused`.
