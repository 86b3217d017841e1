# The manual's replay of an append-only file lost renewed keys

**Found by** a model tester of the operator's tools, on 0.7.0.

**How it showed.** `redis-cli --pipe` reported no error, and all 400 keys whose expiry had been extended or removed were absent or wrong.

**Cause.** The file has absolute expiries. Redis suspends expiry while it loads, but a client's replay cannot, so the first expiry deletes the key and the renewal finds nothing. The server is right; the procedure was wrong.

**Fix.** The manual now loads the file into a Redis and runs `import-redis`, and says not to replay it. Replaying only a freshly rewritten base file would work too, but fails silently if a writer still runs.

The tester's script replays the file itself, and so still shows the loss. No server can change that: `SET k v PXAT past` must delete the key, as in Redis.

**Test.** `RedisImportIT.appendOnlyFileThatIsLoadedAsTheManualSaysKeepsRenewedKeys` runs the manual's commands as they are written there.
