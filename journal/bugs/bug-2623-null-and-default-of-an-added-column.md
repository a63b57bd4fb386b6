# Bug 2623 (open): a label takes NULL for the default of an added column

**Symptom.** `(1)` is committed under a label, and `ADD COLUMN quantity int DEFAULT 4` makes it `(1, 4)`. Under that label,
`(1, NULL)` is acknowledged and not stored, and `(1, 4)` gives 42710. An independent tester, which is a model, found it.

**Cause.** `RowChecksum.isRepetitionOf` accepts an equal `hashSum`, to which neither a NULL nor a later column contributes.

**Fix.** None was attempted. The checksum does not record which columns existed, so a fix needs a new stored field. Ignoring
`hashSum` would refuse true retries that spell out a default (see [bug 2164](bug-2164-default-and-null.md)).

**Test.** `LabelChecksumTest.distinguishesNullFromTheDefaultOfAnAddedColumn`, an expected failure.
