# T22: `recover` advised a replacement that waits for the recovery

**Found by** a model developer, from reading the code.

**Symptom.** `recover` and the manual said to "restart, replace or remove" a silent node. Since L2, `--replace` removes a DOWN node only while its keys are available, so each waited for the other.

**Fix.** Both now name what ends the wait: a restart, an empty node with the same name, or `remove`. The wait of `--replace` stays, since it protects the last intact copies.

**Test.** `MaintenanceIT` checks the advice.
