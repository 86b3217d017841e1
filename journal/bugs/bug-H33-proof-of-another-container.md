# H33: a starting node deleted the restart proof of a node in another container

**Found by** a model tester of the core.

**How it showed.** Two containers shared `--proof-dir`, and restarted together while another rack was down. The second had lost its proof, and half of the reads got `NOQUORUM`.

**Cause.** A start deleted every unlocked proof whose data directory it could not see.

**Fix.** It deletes such a proof only after a day without a renewal.

**Cost.** The proof of a deleted directory keeps one page of memory for a day.

**Test.** `DiskProofTest.recentProofOfAnInvisibleDirectoryIsKept`, which failed before the fix. `proofOfADeletedDirectoryIsRemoved` now lets 25 hours pass.
