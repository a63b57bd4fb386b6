# Bug 2623: a label took NULL for the default of an added column

**Found by.** An independent tester, which is a model.

**Symptom.** `(1)` was committed under a label, and `ADD COLUMN quantity int DEFAULT 4` made it `(1, 4)`. Under that label,
`(1, NULL)` was acknowledged and not stored, and `(1, 4)` gave 42710.

**Cause.** A NULL contributed nothing to the hash of the stored rows, so that `ADD COLUMN` kept it valid. That is right only if
the existing rows receive NULL.

**Fix.** `ADD COLUMN ... DEFAULT` stores the hash of the value that the rows receive in `ColumnIds`. `MultisetHash` subtracts it
from each row, so that value contributes nothing, and NULL does. A volatile default gets a constant in place of that hash. No label
changes, so this also holds for labels of ded4da57. Storing each label's column count would have refused `(1, NULL)` too, but
not have recognized `(1, 4)`.

**Test.** `distinguishesNullFromTheDefaultOfAnAddedColumn` in `LabelChecksumTest` and `LoaderLabelTest`, and
`StoredClusterTest.comparesStoredLabelAfterAColumnWithADefaultIsAdded`.

**Cost.** One map entry in the catalog for each such column. ded4da57 recorded neither the value nor the time of an `ADD COLUMN`, so
a column that it added after a label is compared as before.
