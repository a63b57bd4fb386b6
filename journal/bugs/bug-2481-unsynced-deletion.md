# Bug 2481: the deletion of an export's marker was not synced

**Found by.** A lead from independent testers, which are models.

**Symptom.** Found by reading: after a power loss of the destination, a finished export could have `_INCOMPLETE` again, and a failed one its
files.

**Cause.** `DirectoryStore.deleteObject` did not sync the directory.

**Fix.** It does. Bug 2126 has the same mistake for reused backup files.

**Test.** None: the store uses the file system directly, and the tests cannot cut its power.

**Cost.** One sync for each deleted object.
