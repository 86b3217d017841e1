# H71: replicas differ on a hidden record in one schedule

**Found by** a model, in `simulate --seed 1000001 --count 20000` at 1f7843c2. **Open**, with no fix tried and no test yet.

**How it showed.** Seed 1004344 fails `REPLICA_CONVERGENCE`. After 30 idle minutes, the replicas still differ on a record under the reserved key prefix. No client saw a wrong answer.

**Cause.** Not established.
