# Bug 2128: a restore stored a second copy of a predefined role

**Found by.** Independent testers, which are models.

**Symptom.** After the restore of a user that an old release had let be named `pg_read_all_data`, queries of `pg_class` failed with XX000.

**Cause.** `RestorePlan` matched roles by name among the stored and the predefined ones.

**Fix.** A predefined role maps to itself, and a stored one only to a stored one. The user is restored as it was.

**Test.** `RestoreTest.restoresAnOldUserWithTheNameOfAPredefinedRole`.

**Cost.** None.
