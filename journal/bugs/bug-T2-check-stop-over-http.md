# T2: `GET /check-stop` shared an earlier poll, and refused a long list of names

**Found by** a model tester of large clusters. A request that arrived after a replica had exited got 200 from a poll that had begun before. The names of a whole rack got 400.

**Causes.** `HttpServer` added a request to the computation in progress for its path, and kept Netty's limit of 4 KiB for the request line.

**Fix.** Requests that arrive during a computation share the next one. The limit is 64 KiB, which holds 1,000 names of the maximum length.

**Cost.** A concurrent request waits for up to two polls.

**Tests.** `HttpServerTest`.
