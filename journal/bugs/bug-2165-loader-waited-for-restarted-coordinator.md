# Bug 2165: the loader waited 2 hours after its coordinator's machine restarted

**Found by.** Independent testers, which are models.

**Symptom.** The machine acknowledged a request, lost power, and was back within 60 s. The loader kept waiting.

**Cause.** `CoordinatorWatchdog` took any answered login as proof that the call would be answered. The `keepalives_*` parameters
were dropped.

**Fix.** A probe counts only if `pg_stat_activity` still has the session. A restart reuses process ids, so the start time is
compared too. `KeepaliveSocketFactory` applies the keepalive parameters, with a default of 10 each, which also ends the wait of
`backup`, `restore`, `export` and the commands that resize a cluster.

**Test.** `CoordinatorWatchdogTest.callFailsIfTheCoordinatorAnswersLoginsButHasLostTheSession`,
`ConnectionSettingsTest.appliesKeepaliveIntervals`.

**Cost.** One more round trip for each load. A command's idle connection now ends after about 110 s without any packet from the
coordinator's machine.
