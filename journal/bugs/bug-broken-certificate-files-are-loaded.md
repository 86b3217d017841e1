# Broken certificate files were loaded, and dates were misjudged

**Found by** model testers of guards and of production setups; the pipe was a tester's lead. 0.7.0 has all of these.

| How it showed | Cause | Fix |
|---|---|---|
| A chain that was cut within its intermediate was loaded, and locked out all new clients. | The parser skipped a block without an end, and the self-test trusted the leaf itself. | Every block must be complete, also in the authorities' file. The client port's chain must have valid signatures, and allow `serverAuth`. |
| A file that is cut between two certificates is well-formed. | | A reload is refused if it drops the intermediate that the previous file had for the same issuer. |
| An intermediate expired while the metric reported a year. | Only the leaf was recorded. | The earliest of the chain counts, and the problem names it. |
| With the clock an hour behind at boot, a node exited with 2, so systemd gave up. | Every failed self-test was an invalid setting. | A certificate that is not valid now gives exit code 1, as does a proxy's `--listen` that does not resolve. The unit starts after `time-sync.target`. |
| With one secret from a pipe, a change of another blocked all reloads. | A reload reads all files of its kind again. | A pipe is read once. A file that turns into one is invalid. |

**Rejected.** Starting in spite of a wrong date, which would skip the check of the key and the authority. Warning of the authorities' expiry, which the JDK does not enforce for a trust anchor.

**Cost.** A node with a truncated file, which 0.7.0 accepted, does not start. Dropping an intermediate on purpose needs a restart. A node with an expired peer certificate restarts every few seconds until it is renewed.

**What remains.** A truncated secret is a valid shorter one, and a chain cut between certificates passes at the first start.

**Tests.** `TlsOptionsTest`, and `ReloadableTest.aSecretFromAPipeDoesNotBlockTheReloadOfAnother`.
