# H80 and H84: misleading refusals with separate volumes

**Found by** a model tester of storage and recovery.

**H80** is a regression of L61's fix, and **only its advice is fixed.** A node lost `metadata/`, and started once before `records/` was mounted. It then refused that volume as another node's, and advised an empty one, although it might hold the only copy.
A start with neither part draws a new directory id, so storage cannot tell this case from a swapped volume. A full fix would write the node id to `EPOCHS`.
The error and the manual now say to move the metadata aside, after which `recover` returned all 1,000 keys. `ForeignRecordsTest.refusalNamesTheStepThatKeepsTheRecordsOfLostMetadata` failed before.

**H84 is open; no fix was tried.** If `metadata/` is a full volume of its own, every start exits with 1 and names `records/` as full. `DiskSpace` keeps a reserve only for the root and for `records/`. Nothing is lost, and 0.5.0 has it too.

`FullDiskTest.opensWhileTheVolumeOfTheMetadataIsFull` is expected to fail.
