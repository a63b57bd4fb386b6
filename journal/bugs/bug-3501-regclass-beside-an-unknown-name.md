# Bug 3501: an unknown name beside a `regclass` gave no error

**Found by** an independent tester (a model).

**Symptom.** `oid::regclass IN ('items', 'missing')` matched only `items`, and `coalesce(oid::regclass, 'missing')` was accepted. PostgreSQL gives 42P01.

**Cause.** The fix of bug 2702 kept the text of a literal that names no relation.

**Fix.** Such a literal gives the error of a cast. In a stored view it still matches nothing: the view does not depend on that relation, and must stay readable after its drop.

**Test.** `object_identifiers.txt`, and `ViewNamesTest.viewComparesARegclassWithADroppedName`.

**Cost.** A query that relied on the missing error must use `to_regclass`.
