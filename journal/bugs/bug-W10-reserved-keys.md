# W10 and K8: reservations and client keys were confused

A model tester of backups showed W10, which is also K7: a client's key in the form of a reservation got OK, and `SCAN`, `export` and `--match` omitted it.
K8 came from an earlier model audit: during an upgrade, a node of 0.4.0 listed an import's reservations as keys.

**Cause.** Nothing refused such keys, and `IMPORTRECORD` did not wait for the feature level as `restore --match` does.

**Fix.** Every command that would store a value answers `ERR` for such a key. One that an earlier release stored can still be read and deleted. `IMPORTRECORD` answers `ERR` until every member is upgraded.

**Tests.** `RespServerTest`, among the limits, and `ReservationTest.anUpdateIsRefusedAlone`.
