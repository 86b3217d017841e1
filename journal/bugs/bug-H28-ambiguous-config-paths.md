# H28: the config file misread comments, quotes and `~` in paths

Found by a model tester of the operator's tools.

**Symptom.** `data-dir = data ; comment`, `"data"# comment` or `~/data` created a directory of that literal name, in which a member started blank.

**Cause.** Whatever was not a well-formed quoted value was taken literally.

**Fix.** Such a value of a path setting stops the start with the line's number, and quoting it keeps it possible. Passwords stay literal, since any text is a valid one and a wrong one fails at once.

**Test.** `StartSettingsTest.refusesAnAmbiguousPathUnlessItIsQuoted`.
