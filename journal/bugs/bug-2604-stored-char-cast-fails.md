# Bug 2604: a stored cast of an integer to `"char"` failed after the upgrade

**Found by.** Independent testers, which are models.

**Symptom.** A view or default with `65::"char"` gave 0A000.

**Cause.** The fix of [bug 2244](bug-2244-casts-to-system-types.md) refused the cast.

**Fix.** It gives the character with that code, as in PostgreSQL.

**Test.** `value_limits.sql`.

**Cost.** None.
