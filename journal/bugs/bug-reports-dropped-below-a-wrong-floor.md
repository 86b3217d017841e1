# Reports below a wrong floor were dropped without an error

**Found by** two model testers, of atomic commands and of suspected wrong answers, on real processes of 0.7.0. A key that was written while two racks' clocks were ahead must refuse current reports with `ERR`, since it would otherwise lose them.

| How it showed | Cause | Fix |
|---|---|---|
| `RESTOREREPORT` returned 0. `import` exited with 0, and even counted a hash as imported of which it had dropped a field. | Only `SETNEWER` and `HSETNEWER` tested the floor. | Both now return the same `ERR` wherever they would ignore a report or a field. |
| `HSET fuel` ran 120 s ahead. After a valid report of `speed` that was 200 s ahead, reports of `fuel` got `OK` and were dropped, and `RESETEVENTTIME` returned 0. | A key has one flag for "this floor is an event time", and the report of any field set it. | The flag stays clear while the key was written under wrong clocks and still has a floor ahead that is not its field's event time. |

The second bug also occurs in the other order, where the wrong write does not raise the key's floor. The write time of the hash shows that case, and the next write passes it on by clearing the flag.

**Rejected.** A flag for each field, marker and the hash's floor would be exact, but needs a new format for every hash. Treating each floor that is ahead and is no event time as wrong would refuse reports after a valid future report that an `HSET` has replaced.

**Cost.** No format changed. A hash that has had a wrong floor can refuse the reports that it would ignore until its highest floor has passed, at most five minutes longer than needed; `RESETEVENTTIME` ends that.

**What remains.** A floor that is under 4 s ahead looks valid, as the manual says. An `HDEL` of an absent field keeps the write time, so under wrong clocks it goes unnoticed if a valid report is already further ahead. That needs the flag per marker, and `HashUpdatesTest` has the case, expected to fail.

**Tests.** `ImportTest.aReportBelowAWrongFloorIsRefused` and `HashUpdatesTest.futureReportOfOneFieldDoesNotHideTheWrongFloorOfAnother`.
