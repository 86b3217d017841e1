# H1: a cut-off rack gave itself all slots

**Found by** a model tester of large clusters. Cluster clients that loaded the map of that rack failed every request while two racks served.

**Causes.** A node whose usual peers were silent asked a random one, and an answer from its own rack counted as a connection. The rack's nodes also agreed that all
others were DOWN, which removed those from the map.

**Fix.** Only members of other racks are asked, DOWN ones too if there are no others. A node that none of them answers gives up its share, as a single
cut-off node does, and its map then ignores the verdicts against other racks that came after its first unanswered poll. It still omits members that have announced their stop or refuse connections.

**H37.** The first version ignored all such verdicts. A model tester of the fixes found that a single cut-off node then gave slots to a member that had long been dead.

**Cost.** A rack that was idle when it was cut off cannot tell which of the others are really dead, so its map can name one.

**Test.** `SlotReporterTest.rackThatIsCutOffGivesUpItsShareToTheOthers`, `cutOffNodeKeepsTheVerdictsFromBeforeTheCut`.
