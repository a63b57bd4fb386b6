# Bug 2006: S3 keys lost their outer whitespace

**Found by.** Independent testers, which are models.

**Symptom.** A load of a prefix skipped `a.csv ` beside `a.csv`. A backup below a prefix that starts with a space was not found.

**Cause.** The library's XML reader trims each element.

**Fix.** Listings are parsed without trimming. They also ask for `encoding-type=url`, because XML cannot carry every key, and are decoded if
the store confirms it.

**Test.** `S3FaultTest.listingKeepsTheWhitespaceOfKeys`.

**Cost.** None.
