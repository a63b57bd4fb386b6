# Bug 2: repair deleted the halves of files whose other disk was not mounted

**Found by** the operator tester and the durability tester (models).

**Symptom.** Two workers started without their second disk. After both were mounted again, the table was lost.

**Cause.** An unreadable file was registered without sections, so the next write or deletion in its load took it for
unused and deleted its remaining part.

**Fix.** A file that recovery cannot read completely is *retained*, and so is one whose sections newer files all
override. Only the leader releases it, once the holders have confirmed both recorded copies of every section of the
load, or once the load is dead. A damaged index now costs only its own section. The worker looks for missing parts and
reads retained files again every 5 s, so a read error at the start does not last until the next one. The systemd unit
has `RequiresMountsFor`.

**Cost.** A worker that has lost one of two disks keeps the old half of a load until that load is repaired, so it
needs that space for longer.

**Tests.** `DiskFailureTest.aCopyKeepsTheRemainingPartOfAnUnreadableFile` and `aDamagedIndexCostsOnlyItsOwnSection`;
`ScrubberTest.sectionsCountAgainOnceTheirReadErrorHasEnded`. `DiskFailureTest.anEmptiedDiskIsRefilledFromTheReplica`
expected the copy itself to delete the old half. It now sends the leader's release first, and expects the same files.
The engine's test cluster has no leader, so `RetainedFileTest.maintenanceRefillsAnEmptiedDiskAndDeletesTheRemainingPart`
shows on a whole cluster that maintenance sends the release unaided. It timed out with the release disabled in
`SurplusCopies`.
