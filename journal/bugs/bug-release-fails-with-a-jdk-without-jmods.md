# bin/release failed with a JDK that the launcher recommends

**Found by** a model tester of production setups. 0.7.0 has it.

**How it showed.** With conda-forge's JDK 25, `jlink` failed, and the path of the finished archive was not printed.

**Cause.** That JDK has `jlink`, but neither `jmods` nor a linkable runtime.

**Fix.** The package's script selects a JDK that has one of them, or says which it needs. `bin/release` prints the archive's path first.

**Rejected.** Copying the whole JDK into the package, which would depend on conda's libraries.

**Cost.** None. A machine with only that JDK still builds no package.

**Test.** `DebianJdkChoiceIT`, with a stub for that JDK.
