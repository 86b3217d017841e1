# L15: a `.part` with another part's bytes passed `verify`

Found by a model tester of backups: `restore` exited 0 without that range.

**Cause.** A part had only its own checksum, and nothing tied it to the manifest.

**Fix.** The manifest has each part's checksum, in a field that earlier releases ignore. In older backups, the part's files must overlap its range and add up to its size. That misses only
a part of another backup with the same range and size.

**Tests.** The two in `BackupFormatTest` whose names start with `aPart`.
