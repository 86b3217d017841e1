# L10: two wrong clocks and two lost datagrams stepped cluster time

**Found by** a model tester of versions and time, on real processes.

**Symptom.** Two of six nodes, in different racks, had clocks 2 h ahead, and 10% of datagrams were lost. A node stepped its cluster time by 2 h for a second, and deleted every key that it read meanwhile.

**Cause.** A full round ended after its first attempt if the samples so far gave an exact estimate. A single reply then stood for its rack.

**Fix.** For a step over 100 ms, each sampled node that is UP and has not answered counts as an unbounded interval in its rack's median. The rack thus counts only once most of them have answered, and the round
uses all its attempts otherwise. A node keeps its time, or has none, until then. A first estimate follows the same rule if a sampled node's cluster time contradicts it.

**Rejected.** Only using all attempts fails if the two correct nodes pause for 1.6 s.

**Cost.** While half of a rack is silent but still UP, a true step may wait for the DOWN verdicts, and a node's first estimate may take 1.6 s instead of 50 ms.

**Test.** `ClusterTimeTest.twoWrongClocksMoveNoNodeWhileTheOtherNodesOfTheirRacksAreSilent` failed before the fix, for running and for restarted nodes.
