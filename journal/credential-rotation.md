# Rotating credentials

## Problem

A node knew one value of each secret and read it once. A new password failed the clients that still had the old one, and a new
cluster secret needed a restart of the whole cluster.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where the second secret lives | A second flag | It would have to be set in advance, or cost a restart. |
| | A sibling file, such as `password.old` | A file left from an earlier rotation would silently become valid again. |
| | **A second line** | Chosen. It changes the meaning of a secret of several lines, whose short last line could become a password, so more than two lines are refused. |
| When to reload | SIGHUP or a command | A secret that Kubernetes or a certificate agent replaces sends neither. |
| | A watch service | It misses the symbolic link swaps that those tools use. |
| | **Poll the attributes each second** | Chosen. A change is loaded once it has been stable for one poll, so a half-written password is not accepted. |
| Connections of a removed secret | Close them | A client whose credential provider has the new password does not reconnect, so its requests would fail. |
| | **Keep them** | Chosen, as in Redis. |

`SecurityIT` rotates all of them on three nodes while a client opens a new TLS connection for each command, and sees no error.
