# T11: a leftover `replace` line retired a healthy node

**Found by** a model tester of operator tools.

**Symptom.** c2 replaced c1, a new c1 joined, and c2 left and joined again with its old config file. The new c1 left.

**Cause.** `--replace` matched any present member of that name.

**Fix.** The setting is ignored, with a warning, if members of both the own and the replaced name have departed. A retry after a cancelled replacement still works, since no member of the replaced name has departed then. Refusing the start would contradict the manual, by which the line can stay.

**Cost.** A third replacement between the same two names is ignored, and needs a fresh name or a `leave`.

**Tests.** `ReplacementTest.leftoverSettingDoesNotRetireALaterNodeOfThatName`.
