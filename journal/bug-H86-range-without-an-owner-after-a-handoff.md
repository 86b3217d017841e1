# H86: a range stays without an owner after both nodes of a handoff restart

**Found by** a model, in `simulate --seed 3000001 --count 20000` at 61c22848. **Open. No fix was tried, and there is no test besides the seed.** The seed also fails at f292e880; 0.5.0 was not tried.

**How it showed.** Seed 3013425 fails `MOVES_FINISHED`, and no safety check. c3 crashed and c1 rebooted at the end of a handoff between them. The range's owner in rack A was destroyed and removed, and b2 restarted.

**Cause,** from the trace alone. c1 had recorded an entry that names c3 as the owner. c3 restarted without it, and voted under its earlier entry. When c1 returned with the later entry, c3 gave up its role.
Rack C then had no owner. The takeovers in racks A and C each need the other as a witness, and b2 cannot finish its restart. `status` advises a restart or `recover`.

**Fix to try.** A node that finds itself named in a later entry of its own rack keeps its copy and catches up, as after a restart.
