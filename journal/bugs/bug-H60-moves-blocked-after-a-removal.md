# H60: four random schedules ended with a blocked move

**Found by** a model, in `simulate --seed 800001 --count 10000` at 3a430934. The fault was in the simulator; the system's refusal was right.

**How it showed.** Seeds 802136, 803951, 803979 and 806067 failed `MOVES_FINISHED` under the profile `ONE_DAMAGED_RACK`. No safety check failed.

**Cause.** Since 17d6ba72, `remove` probes the node for 1 s before it publishes the removal. The schedule still took the acceptance of the command for its end. In that second the removed node
voted on all its ranges and the token maps agreed, so `DamageLimit` counted the rack as rebuilt and let the schedule damage a second one. A range that is lost in two racks waits for `recover`, as the manual says.

| Seed | `remove` accepted | Second rack chosen | Second damage |
|---|---|---|---|
| 802136 | c2 at 6.17 s | 7.09 s | b1 is cut off, so that c2 cannot be rebuilt, and then loses its metadata |
| 803951 | b2 at 21.39 s | 22.02 s | c2 gets an old copy |
| 803979 | b2 at 22.63 s | 23.39 s | c1 is wiped |
| 806067 | c1 at 19.56 s | 20.30 s | a1 is cut off, so that c1 cannot be rebuilt, and then removed |

**Fix.** The rack stays damaged until the command completes, or the process that runs it ends. The existing conditions then wait for the rebuild. Every other fault may still strike during the probe,
and so may damage to the same rack, or to any rack under `UNLIMITED_DAMAGE`. The schedule's wait after a `remove` is unchanged.

**Cost.** None in the product.

**Tests.** `DamageLimitTest.secondRackIsDamagedOnlyAfterTheRebuildOfARemovedNode` failed before the fix. `removalThatIsLostInACrashDoesNotBlockLaterDamage` guards against a limit that never ends. The four seeds pass.
