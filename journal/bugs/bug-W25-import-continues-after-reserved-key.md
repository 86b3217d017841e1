# W25: `import` stored the lines after one with a reserved key

A lead of a model tester of the operator's tools and the disk: about 1,000 later lines were stored before the command stopped.

**Cause.** Only the node refused the key, and the other connections went on meanwhile.

**Fix.** The parser refuses the line, like any other invalid one.

**Test.** A case of `JsonLinesTest.namesLineAndCauseOfInvalidRecord`.
