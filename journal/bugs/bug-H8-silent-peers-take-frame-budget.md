# H8: with one rack silent, a third of the writes of 8 MiB failed at healthy nodes

**Found by** a model tester of the request path, with 8 data loops and a cut-off rack of two nodes.

**Cause.** The budget for large frames is per node, but was fair per connection. Sixteen connections to silent peers held one frame each for 4.5 s, and took
it again after each reconnection, before their handshake. The frames for the healthy replica were dropped.

**Fix.** A connection that is not established, or has had no answer for 300 ms, must leave half of the budget free. Frames that were queued before
the silence showed can still fill it. So when an answering connection that holds nothing is refused, the silent ones that hold large frames close at their next check, and the round repeats its store.

The first version forgot a refusal at the next check even if the silence was still too short, which failed the test once under load. A connection now remembers it while it holds its frames.

**Not done.** A budget per rack: the transport knows only addresses, and also sends replies.

**Cost.** In the first second of such a fault, a large write can take up to a second longer.

**Test.** `PeerConnectionTest.silentPeersLeaveRoomForALargeFrameToAHealthyOne`.

## The `NullPointerException` of `ConnectionPool`

Model testers saw it in the logs of their fault runs. A channel that closed while it moved to its data loop was never attached, but `startFrames` required it. That now
returns for a closed connection. Test: `PeerConnectionTest.acceptsAChannelThatHasClosedSinceItsHandshake`.
