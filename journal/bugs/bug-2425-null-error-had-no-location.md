# Bug 2425: the error for a NULL had no file or line

**Found by.** Independent testers, which are models.

**Symptom.** An empty field in a `NOT NULL` column with a default, or with a partition directory, failed the load without a
location.

**Cause.** Such columns were read as nullable in every file, so only the writer saw the NULL.

**Fix.** A column is nullable for the reader only if that file lacks it. A NULL partition value names its file too.

**Test.** `NullLocationTest`.

**Cost.** None.
