# T6 and K40: false DOWN verdicts after a one-way cut

**Found by** a model tester of large clusters.

**Symptom.** Some nodes heard nothing from the others for 14 s. After the heal, healthy nodes marked healthy nodes DOWN, up to 7,741 times.

**Cause.** The deaf nodes accused their subjects, but could not gossip that. Their heartbeats arrived, so they stayed credible, and the old accusations spread before their withdrawal.

**Fix.** An observer probes a subject for about 3 s before it accuses it. A subject that is probed for 2 s although it answers raises its incarnation (`ProbeTracker`). A deaf observer cannot learn of that, so its accusation is void when it spreads.

Counting only regular observers fails when four of the six are deaf, which happens to about one node in 1,000 if a tenth are. Delaying all verdicts would slow the detection of crashes.

**Cost.** At most one gossiped report per node and 10 s, only while an observer does not hear it. No format changed.

**Tests.** `FailureDetectionTest.healedOneWayCutConvictsNoNodeThatWasNeverCutOff`, and the scale scenario `GROUP_INBOUND_CUT`.
