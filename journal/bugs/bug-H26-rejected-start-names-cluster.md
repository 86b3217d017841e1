# H26: a rejected start named the cluster for good

Found by a model tester of the operator's tools.

**Symptom.** A seed of an unnamed cluster was started once with another cluster's settings, and exited 2. From then on it claimed that cluster's name, so no
blank node with the right settings could join or rebuild.

**Cause.** `ClusterNameCheck` persisted `--cluster-name` before the checks of `--name`, `--rack` and live namesakes.

**Fix.** The check only compares. The name is stored in the batch that starts the process as a member.

**Test.** `ClusterChoiceTest.rejectedStartDoesNotNameTheCluster`.
