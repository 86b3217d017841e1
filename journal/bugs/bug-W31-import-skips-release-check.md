# W31: `import` could use a host of release 0.5.0 that was slow at its start

A lead of a model tester of backups, confirmed by a test with a fake node. No release has it.

**Cause.** The command checked each host's release once, for 2 s, and later connected to a host that had not answered. Such a node would have stored the records with the backdated versions of 0.5.0.

**Fix.** Every connection checks the release before its first record.

**Cost.** One more request per connection.

**Test.** `ImportCommandTest.aHostOfRelease050IsRefusedAlthoughItMissedTheFirstCheck`. Before the fix it timed out, because the command went on to use the host.
