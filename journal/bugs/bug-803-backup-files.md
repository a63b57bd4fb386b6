# Bug 803: a directory load included backup and temporary files

**Cause.** Only names that start with `.` or `_` were excluded.

**Options.** A list of allowed extensions would skip real data, such as Hive's `000000_0` and dbgen's `orders.tbl.1`.
A list of excluded ones alone would still load `a (1).csv`, and a download under a random suffix.

**Fix.** `FileNames` has three outcomes. A known backup or temporary name is skipped with a notice. A name that derives from
a sibling's is refused, because `a.csv.1` may be a copy or a rotated log. All else loads. A file that is an argument always loads.

**Test.** `ForeignInputTest.skipsBackupOrTemporaryFileUnlessItIsAnArgument` and `refusesPossibleCopyUnlessItIsAnArgument`.
