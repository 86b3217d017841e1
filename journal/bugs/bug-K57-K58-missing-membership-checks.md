# K57 and K58: two cases that no test covered

**Found by** a model reader of the tests' history.

- **K57.** The scale scenarios began after the start-up allowance, once `CRASH` had failed with 18 s. Since K47 is fixed, `CRASH_AFTER_START` crashes a node at the original 3 s, with the original limit of 10 s.
  `ThousandNodeTest` runs it at 1,000 nodes. The other scenarios still begin later, which is stricter for false verdicts.
- **K58.** `AvailabilityTest.stopIsUnsafeBetweenTheAbortOfAHandoffAndItsNextAttempt` asks `check-stop` while no entry names the receiver. It requires a refusal, and shows that writes fail at the next attempt. The product passed unchanged.
