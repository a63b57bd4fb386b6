# Bug 183: a hidden file with `=` in its name was loaded

**Found by** the clients tester (a model).

**Symptom.** `_old_sales_day=2024-01-31.csv` duplicated rows. No release had this.

**Cause.** The fix of bug 15 exempted such names, for partition columns that start with an underscore.

**Fix.** The exemption is removed.

**Test.** `InputFilesTest.decodesPartitionNamesAndValues` has such a name. The script passes.
