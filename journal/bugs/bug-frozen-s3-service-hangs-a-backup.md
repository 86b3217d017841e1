# A frozen S3 service kept a backup running for many minutes

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** The S3 server got SIGSTOP during `backup create`, which had not ended three minutes later. The manual promised one minute.

**Cause.** Only uploads had a timeout for all their attempts. Any other request took eleven socket timeouts of 30 s, also the deletion with which a failed backup cleans up. And each node failed three tasks in each of two rounds.

**Fix.** A read ends after 60 s, and a listing or deletion after 35 s. A task slot leaves its round after one failure if that took 20 s, and no task has finished for as long. The same run now fails after 96 s.

**Rejected.** Failing without a second round: the first may have waited for one frozen node, whose ranges the others can still take. So the manual now says one to three minutes.

**Cost.** A data file must download at 140 kB/s or more; uploads already needed 500.

**Test.** `S3FaultsIT.aCommandFailsIfTheServiceNeverAnswers`. The rule for rounds has no test of its own, since it would take minutes.
