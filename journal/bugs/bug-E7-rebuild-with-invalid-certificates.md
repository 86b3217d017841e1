# E7: a node exited instead of rebuilding if its certificate files were invalid

**Found by** a model tester of the operator's tools.

**How it showed.** A renewal had replaced the certificate but not the key. The node then found corruption, and exited with code 2, after which systemd does not restart it.

**Cause.** The restart within the process loaded the TLS files as at a start.

**Fix.** `TlsOptions` keeps both contexts for the life of the process, as `NodeOptions` keeps the secrets.

**Cost.** None.

**Test.** `SecurityIT.aRebuildKeepsTheCertificatesInUseIfTheirFilesAreInvalid`, which failed before the fix.
