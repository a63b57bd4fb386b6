# Bug 100: a file that changed during its load was committed

**Found by** the bulk and loader testers (models).

**Symptom.** Rows were missing, duplicated or cut.

**Cause.** Each split reopened the path with the old offsets.

**Fix.** Each file's inode, size, modification time and status change time are recorded before its first read, and
compared after the last. A range that ends early is an error. The cost: a `chmod`, or moving a file that was already
read, fails the load too.

**Test.** `InputFilesTest` has six changes. They fail without the fix, and both scripts pass.
