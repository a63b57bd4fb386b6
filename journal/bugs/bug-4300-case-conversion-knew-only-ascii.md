# Bug 4300: case conversion and matching knew only ASCII

**Found by** a trial with realistic product names (by a model).

**Symptom.** `upper('Jalapeño')` gave `JALAPEñO`, and `ILIKE '%éclair%'` missed `ÉCLAIR`.

**Cause.** The functions followed the collation `C`, which hardly any PostgreSQL database has for letter case.

**Fix.** `CharacterType` has the case and the classes of PostgreSQL 17's built-in `C.UTF-8`. [The design](../letter-case.md) has the options and costs.
`PlanFingerprint.STATE_VERSION` is 2, so no stored state of a materialized view is merged or covers a query.

**Test.** `letter-case.sql`, `UnicodeTest`, and `StoredClusterTest.dropsItsStatesOfAsciiCaseConversion`.

**Cost.** The first refresh of each materialized view after the upgrade is full.
