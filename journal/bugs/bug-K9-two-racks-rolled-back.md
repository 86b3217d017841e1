# K9: a rollback of two racks loses the writes that only they had

**Found by** the developers. **Open: no fix exists within the other promises.**

**Symptom.** Two racks are restored from snapshots together. A write that the third had missed is lost, usually with no error.

**Argument.** A range must take writes with one rack down, so such a write is on two racks only. After their rollback and a reboot, every disk and every memory is exactly as if the two had lost power at the time
of the snapshots. No algorithm can return the write. One that refused the key would have to refuse it after that power loss too, which must lose nothing and need no operator once all three racks are back.

The third rack cannot tell either: it missed the write because it was down or cut off, and may have heard nothing from the other two since their snapshots. Only the client has seen the write.

Evidence that survives, such as a restart proof or a later position that a peer remembers, is already used. Acknowledging only after all three racks would prevent the loss, and stop all writes whenever a node is down.

**Test.** `TwoRackRollbackTest` is expected to fail.
