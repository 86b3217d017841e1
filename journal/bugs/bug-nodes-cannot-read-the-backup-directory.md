# The first backup failed in a directory that the manual allowed

**Found by** a model tester of the packaged installation.

**How it showed.** The directory belonged to the nodes' user and had the group root. Root ran `backup create`, and every node failed with `AccessDeniedException` and no remedy.

**Cause.** New files got the location's group and no access for others, but stayed root's. The shorter manual had dropped the sentence that asks for a common group.

**Fix.** They also get the location's owner, if the user may set that. A location that the command creates takes the owner and group of its parent. A denied access names the `chgrp -R` that repairs an earlier attempt, and the manual gives the command that creates the directory.

**Rejected.** Copying the location's mode: a directory with mode 777 would show every value to every local user.

**Cost.** None.

**Test.** `DirectoryStoreTest.theFilesOfRootBelongToTheOwnerOfTheLocationOrOfItsParent`, which needs root.
