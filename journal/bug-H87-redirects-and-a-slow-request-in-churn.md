# H87: 29 requests failed, and one took 60 s, in five joins with two leaves

**Found by** a model, in one of three concurrent runs of `bench scenario churn` at 61c22848, each on nine vCPUs. **Open. No fix was tried, and there is no test.**

**How it showed.** 29 of 1,559,696 requests got a sixth `MOVED`, all from one node that stayed a member. The slowest request of the phase took 60,031 ms, against 161 and 179 ms in the other runs.
The checker found no violation, and no node logged a warning. The runs were not repeated.

**Cause.** Unknown. [K33](bug-K33-redirect-loops.md) explains a bounce while maps differ, but not the 60 s. Three runs on an earlier commit of 0.6.0 had no failure, so it may be a regression.
