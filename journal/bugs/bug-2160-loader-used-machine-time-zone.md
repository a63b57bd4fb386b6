# Bug 2160: the tools' sessions had the time zone of their machine

**Found by.** Independent testers, which are models.

**Symptom.** With `TZ=Asia/Tokyo`, `trivet load` stored `timestamp DEFAULT now()` 9 hours later than `INSERT`. The query of
`trivet export` ran in that zone too.

**Cause.** pgjdbc always sends the JVM's zone as a startup parameter.

**Fix.** `LibpqSettings` starts the session's options with `TimeZone=UTC`, or with `PGTZ`. The user's own options follow and
override it.

**Test.** `ConnectionSettingsTest.loadFollowsPgoptionsAndIgnoresTheZoneOfItsMachine`.

**Cost.** None. Stored values cannot be repaired, because the loader's zone was not recorded.
