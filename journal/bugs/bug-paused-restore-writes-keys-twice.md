# After a pause of 5 to 30 s, `restore --match` wrote keys twice

**Found by** a model tester of the fixes to jobs. 0.7.0 has it too.

**How it showed.** One node was frozen for 20 s. The command exited with 0, and had undone 133 to 415 writes that clients made after they had read the restored value.

**Cause.** A poll also starts its task. A node forgets a task after 5 s without a poll, so the next poll started it again. The command saw one task, and did not mark it as repeated, so none of the [checks of a repeated task](bug-job-writes-a-key-twice.md) ran.

**Fix.** Every poll but the first carries the task as repeated. A node that still runs the task ignores that.

**Rejected.** A flag that lets only the first poll start a task needs a new request format, and would not protect anything more.

**Cost.** Such a pause can now end with exit code 1 and a list of undecided keys, as a stopped node does. The command of 0.7.0 keeps the bug.

**Test.** `NodeWorkerTest.onlyTheFirstPollCanStartAnUnrepeatedTask`.
