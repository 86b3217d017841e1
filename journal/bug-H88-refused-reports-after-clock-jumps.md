# H88: the audit's `clock-jumps` fails on refused reports

**Found by** a model, in one run at 61c22848. **Open. No fix was tried, and there is no test besides the scenario.** It passed on 6168ca86, so a later fix caused it.

**How it showed.** All clocks ran 5 hours ahead, and then fell 10 hours back. From then on 58,679 `SETNEWER`s got `ERR`; those that the audit printed were outdated reports of deleted keys. The audit requires that they are served.
The run ended early, because a repetition of first reports never succeeded. No key lacked a legal order.

**Cause,** not traced. Probably [K11](bug-K11-future-timestamp.md)'s rule that a report gets `ERR` if wrong clocks have put its key's timestamp over 4 s ahead. The scenario is unchanged.
