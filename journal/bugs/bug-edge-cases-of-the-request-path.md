# Edge cases of the request path

**Found by** model testers, as leads from reading the code and from a comparison with redis-server 7.0. Over 200 commands and patterns were compared again.

| Lead | Result | Test |
|---|---|---|
| `SCAN` accepted a cursor with trailing text after 128 bytes, or with digits of other scripts. | Both are invalid. | `RespServerTest.refusesACursorWithAnythingButAsciiDigits` |
| A nested `MULTI` aborted an empty block. | It does not, as in Redis. | `nestedMultiDoesNotAbortTheBlock` |
| Other differences from Redis | They are refusals, error texts, or accidents of its C code, such as signed ranges in patterns. The manual lists them. | |
| After a small record, `KeyLookup` loaded eight values of up to 8 MiB at once for a repair or a backup. | A concurrent read loads at most the rest of the budget, and a larger value is then read alone. | `KeyLookupTest` |
| `Round.isLost` repeats a deferred disk read every 150 ms. | Unchanged. Nothing else recovers its lost reply, and no failed request has been traced to the extra reads. | |
