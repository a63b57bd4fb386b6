# Bug 2780: `trivet export` ignored the time zone of its role

**Found by.** A model-labelled review of the fix of [bug 2681](bug-2681-loader-ignored-time-zone-of-role.md).

**Symptom.** After `ALTER ROLE ... SET TimeZone = 'Asia/Tokyo'`, a cast of `timestamptz` to `date` gave another day in an export
than in psql.

**Cause.** The zone that pgjdbc sends at login overrides the role's default, and only the loader restored it.

**Fix.** `RoleTimeZone` does that for `trivet load`, `export`, `backup` and `restore`. The other commands evaluate no user's expression.

**Test.** `ExportTest.commandEvaluatesItsQueryInTheTimeZoneOfItsRole`.

**Cost.** One catalog query for each command.
