# H60: four random schedules end with a blocked move

**Found by** a model, in `simulate --seed 800001 --count 10000` at 3a430934. **Open**, with no fix tried and no test yet.

**How it showed.** Seeds 802136, 803951, 803979 and 806067 fail `MOVES_FINISHED`. All have the profile `ONE_DAMAGED_RACK` and a `remove`. Three minutes after the last fault,
a takeover or a restart still waits for a peer that "does not answer as the owner in its rack". No safety check fails.

**Cause.** Not established. In 803951 and 803979, a disk of a second rack is damaged less than a second after the `remove`, and both racks then wait for each other.
That profile must damage one rack at a time, so the schedule may count a removal as repaired too early. If so, the refusal is right and the simulator is wrong.
The other two seeds have not been traced that far.
