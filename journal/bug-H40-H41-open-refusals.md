# H40 and H41: two refusals without a fault, both open

**Found by** a model tester of the fixes, too late for a safe change.

**H40, caused by the fix of [L16](bug-L16-abandoned-write-runs-late.md).** A client that sends a long batch, shuts down its output and then reads, as `nc -N` does, gets `OVERLOADED`, or `NOQUORUM` just before the store, for the writes that have
waited for over a request timeout. The node sees the same end of stream as from a client that has given up. Only a write to the socket, and the reset that follows a round trip later, tells them apart.
The fix stays, since the old bug lost data and these writes are reported as not applied. Test: `LateCommandTest.servesTheLateWriteOfAClientThatStillReads`.

**H41.** Concurrent commands whose keys alone exceed an eighth of the client buffers get `OVERLOADED`. It is the cause of [H14](bug-H14-H29-refusals-of-large-commands.md), whose fix lifted the cap on the
estimate only for `MSET`. Test: `RequestParserTest.longListOfEqualKeysWaitsInsteadOfBeingRefused`.
