# Bug 2665: a partial repair of a file leaked its superseded sections

**Found by** an independent tester (a model).

**Symptom.** After one of its disks was unmounted for 10 s, a worker used over 5% more space for the same rows.

**Cause.** Repair had copied some sections of a file when the disk returned. The file stayed for its other sections, and only a deletion
by the leader made the worker free a part of a file.

**Fix.** `SectionStore` reports a file with a superseded section as needing a check. The leader then orders the `FileRewriter` to free it.

**Test.** `SectionEraserTest.checkFreesSectionThatARepairHasSuperseded`.

**Cost.** One check of the file after such a repair, and a rewrite if more than a tenth of it is superseded.
