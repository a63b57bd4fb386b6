# Bug 68: logins at a follower with a full disk stopped all file collection

**Found by** the durability tester (a model).

**Symptom.** The files of a dropped table remained for as long as clients kept trying.

**Cause.** A pending read leased every version from its coordinator's local one, which no longer advanced.

**Fix.** It leases from the latest version that a collector has asked about, if that is higher. A linearizable read that
starts later cannot return less. There is no cost.

**Test.** `SnapshotLeasesTest`, which fails without the fix. The script fails at 259d100 and passes now.
