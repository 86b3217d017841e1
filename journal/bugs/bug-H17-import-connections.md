# H17: `import` stopped on a valid file, hung, or gave up on one host

Found by model testers of backups and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `MOVED` for a file with the keys of one node | The node took the import for a cluster client. | Each connection sends `CLIENT NO-REDIRECT ON`. |
| No end after a host froze during a large value | A socket's timeout bounds only reads. | `WriteTimeoutSocket` bounds each 64 KiB of a write, so a slow link still works. All commands use it. |
| Exit 1 when a host died in a TLS handshake | Every `SSLException` was permanent. | An end of stream or a socket error is a connection failure. |

**Tests.** `NodeClientTest`.
