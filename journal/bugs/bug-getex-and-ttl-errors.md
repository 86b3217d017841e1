# `GETEX` checked its time before its key, and `set --ttl 0` exited with 1

**Found by** model testers of 0.7.0, in comparisons with Redis 7.0 and with the manual's exit codes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `GETEX hash PX 9223372036854775808` got the range error, where Redis gives `WRONGTYPE`. An absent key got it in place of nil. | The time was parsed with the command. Redis parses it after it has read the key. | With an invalid time the command reads the key, and returns the error only for a string. | `RedisDifferentialIT` |
| `tessaline set k v --ttl 0` exited with 1, the code of a failed request. | The node was left to check the value. | The option is checked before the connection, and the exit code is 2. | `SetCommandTest` |

An invalid `GETEX` now costs a read.
