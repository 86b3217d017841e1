# The unit started before the volume of `records/`

**Found by** a model tester on deployments, after a review of the code had suspected it.

**How it showed.** `records/` was a `nofail` mount that took 25 s. After a power loss each node started on the empty mount point and gave up its ranges. All keys were refused until `recover --accept-data-loss`, although every disk was intact.

**Cause.** The boot does not wait for a `nofail` mount, and `StateDirectory=` orders the unit only after the data directory itself.

**Fix.** The unit has `RequiresMountsFor=` for `records/` and `metadata/`. The manual gives the lines for another data directory.

**Rejected.** The node could remember that `records/` was a volume, and refuse to start without one. That would cover other supervisors too, but a failed volume would then keep the node from rebuilding on its remaining disk, which the manual promises.

**Cost.** If the mount fails, the unit does not start, and healing replaces the node. By its manual, systemd also stops the node when such a mount vanishes. If a write has failed by then, the node does not announce that stop. An idle node does, so healing then waits for an hour.

**Test.** `SystemdUnitIT.waitsForTheVolumesWithinTheDataDirectory`.
