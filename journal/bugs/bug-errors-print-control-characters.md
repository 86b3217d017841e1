# Errors printed control characters, and a misplaced secret

**Found by** a model tester of guards. 0.7.0 has it.

**How it showed.** A field name in an import file erased the error line and printed "Imported 2 keys". `tessaline proxy --cluster-secret S` wrote `S` to the log.

**Cause.** Messages quote their input, and `Main` printed them as they were.

**Fix.** `Main` escapes control characters once, instead of at each site that quotes. It names an unknown flag without what follows it, and omits the value of a secret's flag.

**Cost.** Of several unknown flags, only the first is named. A line feed is still printed, which can add a line but hide none.

**Test.** `ErrorOutputTest`.
