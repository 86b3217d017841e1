# A log that nobody reads

## Problem

A model reproduced a failure that Docker users have [reported](https://github.com/moby/moby/issues/22502): a log collector stalls, and the pipes of all machines fill at once.
With two nodes' pipes full, the third node's death stopped every write. The first loop that logged the death waited in `write`, and the others waited for its lock.

## Options

| Option | Verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock`, or Log4j's asynchronous loggers | Not built. They cover only SLF4J, and not what libraries and the command line print to `System.err`. Either would also end the documented `org.slf4j.simpleLogger` options. |
| A bounded queue behind `System.err` (chosen) | `LogQueue`. It covers all Java code, and counts the lines that it drops. |
| `-Xlog:async` (chosen) | Covers the JVM's unified log, also to files. It does not cover thread dumps, which are written while all threads are stopped, nor the message before an exit for lack of memory. |
| Replace descriptors 1 and 2 by a pipe that the queue reads | Not built. The last message of a crash would stay in that pipe. |
| Make pipes and sockets non-blocking (chosen) | Covers the rest. A pipe is reopened, so that other writers keep their blocking descriptor. A socket cannot be. |

## What failed

- The queue was first installed when the node was built. The system test, whose pipe is full from the start, then hung: at level `debug`, lines are logged while the options are still being read. It is now installed first in `main`.
- With `-Xlog:class+load` or `-Xlog:gc*` and a pipe that is already full, the process hangs during the JVM's start, before `main` can act. That remains; no loop runs yet.

With a full pipe or socket, `-Xlog:safepoint,gc` and a SIGQUIT, a node kept answering, and exited 1.4-1.5 s after SIGTERM, against 0.4-0.6 s with a reader.

**Tests.** `LogQueueTest`, `BlockedLogIT`.
