# 1,000 processes with independent tokens

## Question

The only run of 1,000 processes with 256 independent tokens each was of [0.1.0](measurements.md#1000-processes-of-010). Since then the default has become
[replica groups](replica-groups.md), and health polls, slot maps, handoff admission and healing were all built and tuned on groups.
Does the present code still hold at 256,000 tokens: idle cost, 2 s pauses, five joins with two leaves, and one token map within 30 s of a heal, under checked load?

One machine cannot answer it. A node then shares ranges with 523 peers, so its connections and the polls of a move only appear at the full size. 1,000 processes
need about 200 GB and 200 cores, and the simulator gives each node unlimited CPU time, which hides a stalled control loop.
The run uses 51 hosts of 4 cores, as the run with groups did, and one more for the load.
