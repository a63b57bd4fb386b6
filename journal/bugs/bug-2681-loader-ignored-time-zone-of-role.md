# Bug 2681: `trivet load` ignored the time zone of its role

**Found by.** An independent tester, which is a model.

**Symptom.** After `ALTER ROLE ... SET TimeZone = 'Asia/Tokyo'`, `trivet load` stored `timestamp DEFAULT now()` 9 hours earlier than
`INSERT` of the same user.

**Cause.** pgjdbc always sends a time zone at login, and a startup parameter overrides the role's default. The fix of bug 2160 only
changed that zone to UTC.

**Fix.** Unless `PGTZ` or `options` sets a zone, `LoadSession` reads the role's default from `pg_roles` and sets it. This needs no
change of the coordinator. [Bug 2780](bug-2780-export-ignored-time-zone-of-role.md) is the same mistake in `trivet export`.

**Test.** `ConnectionSettingsTest.loadComputesDefaultsInTheTimeZoneOfItsRole`.

**Cost.** One catalog query for each load session. Stored values cannot be repaired, because the loader's zone was not recorded.
