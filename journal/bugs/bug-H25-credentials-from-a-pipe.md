# H25: `backup` could not read a credential from a pipe

Found by a model tester of the operator's tools.

**Symptom.** `backup create --admin-password-file <(...)` exited 2 with "is empty", and `--tls-ca-file <(...)` with "has no PEM certificate".

**Cause.** The files were read again for each connection.

**Fix.** `ConnectionOptions` reads them once per command, as `export` and `import` already did.

**Cost.** A running `backup` no longer follows a rotation of its password file. It needs the old password to stay valid until it ends.

**Test.** `ConnectionOptionsTest`.
