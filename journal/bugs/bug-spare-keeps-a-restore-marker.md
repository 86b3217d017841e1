# A spare that missed the end of a restore failed every later backup

**Found by** two model testers independently, one of them of healing, on real processes.

**How it showed.** A spare died during `backup restore`, which succeeded. From its return on, `backup create` exited with 1 and named an unfinished restore, while `status` showed nothing.

**Cause.** A restore skips a spare that is DOWN. Other nodes learn of its end in their repair sessions, but a node without ranges has none.

**Fix.** While such a node has a marker, it asks a random member for its restore status every 2 s (`RestoreStatusPoll`). That also covers an excluded node, and `abandon-restore`.
`backup create` ignores the marker of a node that votes on no range, since it reads nothing there. So it works at once, and also with a spare of 0.7.0.

**Rejected.** No marker on spares: one that takes ranges during the restore would depend on its sources alone. The numbers in the status poll: that needs a new format, while the description of a copy already has them.

**Elsewhere.** A spare also lacks the start of the last restore and the time of the last backup. The command and the alert take the latest of all nodes.

**Cost.** None.

**Test.** `SpareRestoreTest`.
