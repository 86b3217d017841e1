# W10 and K8: reservations and client keys were confused

A model tester of backups showed W10, which is also K7: a client's key in the form of a reservation got OK, and `SCAN`, `export` and `--match` omitted it.
K8 came from an earlier model audit: during an upgrade, a node of 0.4.0 listed an import's reservations as keys.

**Cause.** Nothing refused such keys, and `IMPORTRECORD` did not wait for the feature level as `restore --match` does.

**Fix.** Every command answers `ERR` for such a key. `IMPORTRECORD` answers `ERR` below level 3, so no import runs while a member has 0.4.0.

**Tests.** `RespServerTest`, among the limits, and `RestoreTest.anImportIsRefusedWhileAMemberCouldListItsReservations`.
