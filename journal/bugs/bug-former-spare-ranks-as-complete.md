# A partly rebuilt spare ranked as complete against its clone

**Found by** a model tester on healing, by reading. The simulator reproduced it.

**How it showed.** A spare that voted on a part of its ranges told a second process of its node that it was a voting owner of all of them. It could so displace a process that had them all. No data is lost, since the loser only exits.

**Cause.** A process counts as complete once it has had all ranges of its tokens. That is true at once for a process without tokens, and was never cleared.

**Fix.** The flag is cleared while the process has no tokens. Such a process still ranks by what it holds, because an OUT owner has the writes of its node.

**Cost.** None.

**Test.** `SpareReplacementTest.partlyRebuiltSpareRanksAsPartialAgainstAClone`.
