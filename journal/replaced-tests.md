# Are the replaced tests as strict?

A model-labelled review by a model that wrote none of the changes. It compares the diffs of the test files that were modified
between a5db98fe and fdb547d8, and the 32 test methods of 4b242d6e that no longer exist by name. No mutation testing was done.

## Weaker than before

| Test | Loss | Action |
|---|---|---|
| `LateMountTest.loadAvoidsMountPointsWithThePartsOfAnEarlierAbsence` | It passed without a record of the disks. 4d0758a1 kept its name and gave it one. | The old case is restored. It failed until the fix of [bug 1410](bugs/bug-1410-upgrade-accepts-a-mount-point-with-old-parts.md). |
| `MoveSpaceTest` without holes | 4b242d6e modelled one file for each load and worker. The model now has files of the new, bounded size, which an upgraded cluster lacks. | [Bug 1411](bugs/bug-1411-large-old-files-without-holes.md) |
| `ClusterFixture.startCluster` | It set the retention to 0 for every test, and added a commit after each first start. | Only classes with `@WithoutRetention` do that now. The others passed one run with the default. |
| `benchmark faults`, `SeededFaultTest` | The leak check is unchanged, but the retention ends only after the faults. So the files of removed rows are no longer deleted during faults, where a premature deletion would show. Merged files still are. | Closed: `--retention-seconds` deletes them during faults, and `SeededFaultTest.cachedAndRetainedRowsMatchTheModel` runs with 3 s. |
| `LowFreeSpaceTest` | No case copied a deleted section whose old bytes are damaged. | Restored, and passes |
| `DiskFailureTest` | No case had one absent disk of three. | Restored in `LateMountTest`, and passes |
| Bind mounts | The tests inject the file system's id, so none shows that `FileSystemId` distinguishes a bind mount. The old test was an expected failure. | Open. It needs the privilege to mount. |

The result cache is on by default, but off in `benchmark faults` and in all tests except those of reuse and materialized views.
That keeps the old tests as strict, and means that `benchmark faults` does not check the cache.

## Retention in fault tests

| Retention | Tests |
|---|---|
| Default, also before this review | `benchmark faults` and `SeededFaultTest` until the leak check, `RetentionTest`, `RackTest`, `DegradedWorkerTest`, `QueryRestartTest`, `OpenLoadHostRestartTest`, `CoordinatorLinkFailureTest`, `LateMountTest`, `ResultMirrorTest`, `TemporaryDiskTest`, `MemoryPreemptionTest`, `S3BackupTest`, and all outside `ClusterFixture`, such as `RollingRestartTest` and `CheckpointRecoveryTest` |
| 0, because they check when files are deleted | `CompactionIsolationTest`, `CoordinatorRollbackTest`, `ForeignDirectoryTest`, `PinnedLoadsTest`, `RepairTest`, `ReplicaSafetyTest`, `StorageAvailabilityTest`, `ConcurrentRepairTest`, and one method each of `AbsentDiskTest` and `BackupTest`. Retention would make "the files are kept" always true. The annotation also covers a class's other methods. |
| 0, as they were written | `MaterializedViewTest` and `QueryHistoryFaultTest`, of which one method each sets a retention |
| Default again | All other subclasses of `ClusterFixture`, among them `SeededLoadFaultTest`, `CoordinatorFailureTest`, `ResizeTest`, `RowChangeMaintenanceTest`, `TemporaryTableFaultTest` and `StoredClusterTest` |

## Other modified tests

| Test | Change | Verdict |
|---|---|---|
| `MemoryPoolTest` | The cache may fill 95%, not 80%. A brief peak is ended by the grant's reclaimer, since a futile eviction is now skipped. | As strict: exact sizes, and two new methods |
| `BufferCacheTest` | A smaller pool gives the cache the same 80,000 bytes. | As strict |
| `ScrubberTest` | A constant count of cache lookups, and a new method for a growing one | As strict |
| `MemoryPreemptionTest` | The same query is now a constant, and methods are new. For a while it disabled `join_indexes`; now it has a predicate that no index serves. The first method waits for the probe, and repeats its load until one preempts the query, since a load that began during the build made it spill, and then preempted nothing. | As strict: default settings again, and it also expects the restored grant |
| `DegradationDetectorTest` | A simulated probe only raises the reported rate, as the real one does. | Stricter: the same assertions, and noise |
| `MoveSpaceTest` against a5db98fe | It also runs without holes, where one method checks only two copies. | Stricter |
| `LowFreeSpaceTest` | A later rewrite replaces a sleep of 200 ms. 20,000 bytes are free, not 1,000. The old parts must exist, but others may. | As strict for the postponed rewrite; it would miss an extra file. |
| `AbsentDiskTest` | One method, which waits for deleted files, has no retention. | As strict |
| Eight classes | `getLiveLoads` has the old meaning of `getStoredLoads`. | As strict |
| `SqlParserTest` | Another unsupported statement replaces `CREATE MATERIALIZED VIEW`. | As strict |
| The rest | New methods, layers or constructor arguments | As strict |

## Tests that depended on the host's speed

A model that wrote none of ce21f0c4 read it.

| Test | Verdict |
|---|---|
| `CarrierStarvationTest` | Stricter: the same waits, and the watchdog's message. |
| `calibrationMeasuresThrottledRates` | As strict for the estimate. It no longer runs the disk's throttle in real time. |
| `refreshEqualsTheQueryUnderChangesAndFaults` | As strict for answers, and stricter for a hang. **Weaker for the total time,** whose limit rose from 120 s to 900 s; it took 108 s in a full run on a busy host. |

An independent tester also found `CoordinatorWatchdogTest.timeoutEndsARunningProbe` less strict than the expected failure that it replaced: it has no bound of 5 s on the elapsed time.

## Removed methods

A number marks an expected failure of that bug. Names are shortened.

| Commit | Old method | Replacement | Verdict |
|---|---|---|---|
| 086b2560 | `restoredWorkerWithoutUnusedLoads…` | `RestoreDetectorTest`: "b is restored without unused loads, and c is down" | Stricter: each worker's case, and each case's verdict |
| | `restoredWorkerKeepsItsLoads…` | "b is restored, and c has a substitute" | Stricter |
| | `workerThatMissedAStart…` | "b missed a start and a removal, and c is down" | Stricter |
| | `lossOfAnEarlierConfirmation…` | Both scenarios "b lost an earlier confirmation" | Stricter |
| 4d0758a1 | `loadsAvoidTheOnlyDiskWithoutAPart…` | `LateMountTest.loadAvoidsTheOnlyAbsentDiskOfThree` | Restored on a cluster, since storage no longer decides it |
| | `directoriesThatWereCopiedToTheParent…` | `directoriesThatWereCopiedToAnother…` | Stricter: the originals are refused. |
| | `loadAvoidsABindMount…` (750) | `loadAvoidsWorkersWhoseOnlyDisksAreAbsent` | Partial; see above |
| | `sketchesRevealOtherValues…` | `refusesOtherValuesOfEqualSizeWithoutAReplica` | Mechanism deleted. Stricter if the replica is down; no check is left if it is lost. |
| | `refusesOnlyTheReplicaThatHasAnUnknownValue` | `refusesBothReplicasIfOnlyTheirChecksumsDiffer` | Mechanism deleted. As safe, but the intact replica is refused too. |
| 5856e4d3 | `lostDefinitionIsNoticedAlthoughNoWorkerRan` (301) | `definitionSurvivesTheRollbackOfAQuorum…` | Stricter for three coordinators. The old case had one, and is neither fixed nor tested. |
| | `duplicateCannotConnectWhile…` | `displacedProcessIsRefusedAtOnceAndAfterARestart`, and a check that the duplicate is refused after the original returns | Mechanism deleted; the outcome is checked. |
| 483b29c0 | `rewriteThatDoesNotFitIsListed…` | `rewriteThatDoesNotFitRunsOnceItFits` | As strict: it checks files, not the deleted list. |
| | `copyRestoresADeletedSectionInPlace…` | `deletedSectionsReturnBeforeTheRewrite` | No restore is in place now. It compares rows, not their count. |
| | `temporaryCopiesLeaveNoSparseFile…` | `replacementAmongFiveWorkersEnds` | Same body, more assertions; see bug 1411 |
| | `sectionOfATruncatedFormat2File…` (6) | `FileUpgradeTest.format2LoadSurvives…` | Holds only after the file's upgrade |
| 5bafbdfe | `lastPlanAfterAnError…` | `planAfterAnErrorCopiesNoInput…` | As strict, and for the first plan |
| | `subqueryBehindManyOthers…` (72), `joinKey…Inequality…` (114) | `FailingJoinKeyTest` | Stricter: exact rows |
| | `joinKey…AboveDistinct…`, `joinKey…PlainScalar…` (114) | `fallible_keys.sql` | Stricter: exact rows |
| 353b15a6 | `textFileWithoutHeader…`, `columnOfOnlyGroupedIntegers…` (86) | `AmbiguousTextTest.refusesText` | Stricter: the message too |
| | `totalOfTwoRows…` (86), `flippedBitInPage…` (101) | `UndetectableInputTest` | Not fixed |
| d3dc2215 | `queryOutlastsCrashes…` (93) | `onlyQueryFailsAfterTwoCrashesOfAnyCause` | Not fixed |
| | `unneededOperand…` (115), `filterSeesTheSetting…` (472), `sumOfReals…` (87) | `DocumentedDifferenceTest` | Not fixed |
| | `createdColumnHasTheScale…` (323) | `createdColumnHasNoScale…` | Not fixed |
| 723d1dc9 | `lateRetryMayLoad…`, `outerNameIsNotCaptured…` (84) | `lateRetryInto…IsRefused`, `addedColumnCapturesAnOuterName` | Not fixed |
| f074bedd | `showsQueryAsLost…` | `showsOutcomeAsUnknown…` | As strict |

"Not fixed" applies to nine methods. Each replacement has the same input, and asserts the former symptom exactly, as a documented limit.

## A kill that raced its query

`QueryRecoveryTest.survivorsKeepTheirHashTables` failed once in CI with no resumed range. It killed a worker at the 36th range
report, and relied on throttled links to hold the last range back. The data path now sends so few bytes that the links' burst covers
them: in 20 runs the query took 80 to 700 ms, and resumed from 25, 50 or 75% of its buckets. So it could also end before the kill.
Now `DiskFault.STALLED_READS` holds the last range's scan until three ranges are committed and the worker is dead. The test
requires 70 to 80% where it required more than 0, and its other assertions are the same.

## Other premises that only speed held

A model-labelled audit after that failure. Each margin was measured without the fault, at a load average of 150 to 200 on 32 cores,
so an idle machine has less, down to the throttle's bound: the remaining bytes over the link's rate, less its 20 ms of burst.

| Test | Margin | Barrier |
|---|---|---|
| `QueryRecoveryTest`, 11 cases that fail a worker at a part of its sent bytes | 141 to 903 ms; the lowest bound is 34 ms. | `TokenBucket.setMaxTotalBytes` stalls the link at that part. The cases pass with a pause of 700 ms before the fault. |
| `QueryRecoveryTest.queryWithDefaultSettings…` and `avoidedWorker…` | A bound of 330 ms for the first. The second polled for a file. | The fault precedes a `RunFragment`. |
| `RemoteLookupTest.survivesTheLossOfAnOwner` and `SampleAndRecursionRecoveryTest.restartFromCheckpoints…` | No throttle, and no fragment waits for its `ReportRange`. The first query ended 0.5 to 1.6 s after the first report. | `FragmentReplies` withholds the victim's reply. Both pass with a pause of 3 s before the kill. |
| `MemoryPreemptionTest.preemptedQueryReturnsExactRows` | Its load could start 15 to 100 ms before the build ended. That race failed the class's first method. | It waits for the probe. |
| `ScanTest.scanReadsTheSlices…` | A throttle kept the reads pending. | `STALLED_READS` |

| Left unchanged | Margin |
|---|---|
| `QueryRecoveryTest.queryRepeatsTheWorkInCorruptTemporaryFiles` | It polls every 0.2 ms for files that last for most of a throttled query of at least 260 ms. |
| `ResizeTest.retirementIsGradual…` | It polls every 10 ms for a state that throttled disks hold for 1.8 s. |
| `DegradedWorkerTest`, two joins on a usable link | The link is busy for 2.5 s or more, and a new rate needs 0.2 s. |
| `ParallelInsertTest.rowsOfAKilledWriter…` | 31 s on a throttled link |
| `RowChangeMaintenanceTest.constantUpdates…` | 4 to 11 loads against a limit of 45 |
| `ReuseDifferentialTest` | 269 incremental answers against 60, and 103 hits against 30 |
| `SharedReadsTest`, `ReplicaShareTest` | Ratios of 1.01 and 1.99 against 1.2 and 1.7; 231 kB against 50 kB |

## Tests that changed after 7a0a6e47

A model-labelled review by a model that wrote none of these changes, up to 426916dc.

| Commit | Test | Verdict |
|---|---|---|
| 81630375 | `QueryRecoveryTest` | Stricter. Its builds now come from the buffer cache. |
| 039f58f2 | `LegacyDirectoryTest.equalLoads…` | It formats the directory now, and still fails if `mustKeepFiles` returns false. The old, unformatted input had no test; `unformattedDirectory…` restores it. |
| | `DirectoryStateTest` | The refusal of missing sections moved to `UpgradeMountTest`, which checks it on a cluster. |
| | `LateMountTest` | As strict: two methods moved to `MountFixture`. |
| 53670115 | `ScanTest` | As strict: one new argument |
| 116db346 | `CachedScanPlanTest` | Weaker: its baseline became a cold cache, since the layout of an unused one now differs by design. A new method restores the old baseline with `replica_reads` disabled. |
| b3cde34e | `LinkCalibratorTest` | Weaker: the warm-up was halved, and the case of a rate that always rises was removed. Both are restored. The second one's limit is 2.4 GB, not 1.3 GB, because a calibration now takes up to 16 samples, not 8. |
| e9f5a1a6, 5cadd5f0 | `SqlParserTest`, `AlterTableTest` | As strict: each removed refusal is a feature now, and 12 refusals replace the 8. |
| 3d7cccd4 | `MemoryPreemptionTest.loadCompletes…` | Stricter, except that it no longer requires the first load to preempt. That load did in 8 of 8 runs. |
| Others | `MaterializedViewTest`, `ScriptTesterTest`, `ExternalClientTest`, `S3BackupTest`, `PartitionedInputTest`, `DiskLagDetectorTest` | As strict: new cases or arguments, or moved code |

## Tests that changed after ded4da57

A model-labelled review by a model that wrote none of these changes, of every test file that lost lines up to 59b9aff4, and of the change for bug 2511. It read the diffs, and did no mutation testing.
Only `DiskFailureTest` requires less than before.

| Test | Change | Verdict |
|---|---|---|
| `BackupTest.rolesGrantsViewsAndLabelsAreRestored` | The backup's retention is 48 h, not 2 h, since a restore no longer lowers it. | As strict: the value is still not the default, and must be restored. `RestoreTest.restoreNeverShortensARetention` checks a lower one. |
| `TableRewriteTest.pastEndsAt…`, now `pastOutlasts…` | Two reads that had to give 72000 must give the old rows. | Stricter: the same statements, and exact rows. The old test asserted bug 2302. |
| `DiskFailureTest.aCopiedFileIsDeletedWithItsLastSection` | It waits up to 60 s for the files to go. | As strict for a leak. It no longer requires the deletion before the reply, which a running rewrite never ensured. |
| `ReleasePlanTest` | Two workers have half of the memory each. | As strict: the same total and assertions |
| `DifferentialTesterTest`, `StoredClusterTest` | A further assertion, and a further stored cluster | Stricter |
| `DegradedWorkerTest`, `LegacyViewTest` | Code moved to methods. | As strict |
| `LoadTest.refusesABatchWhoseRowCountIsWrong` | The payload has the new sequence number. | As strict: the same message |
| `AddressChangeTest`, `BoundedMemoryTest`, `CatalogImageTest`, `CoordinatorLeaseTest`, `HeartbeatMonitorTest`, `HistoryBufferTest`, `ParquetBitFlipTest`, `RestoreScenario`, `SmallMessageMemoryTest`, `StoredLongNamesTest` | New arguments or constructors | As strict |

`QueryRestartTest.onlyQueryFailsAfterTwoCrashesOfAnyCause` asserted the symptom of bug 93, and is an expected failure again. That change is the reviewer's own.
`queryEndsAfterTwoCrashesOfWorkersThatReturn` has the same input, and still checks the SQLSTATE.
Since the fix of bug 2308, also the reviewer's, `repeatableSampleIsEqualOnEveryPlanAndReplica` has the same assertions, but no longer depends on row addresses.
Only the samples without `REPEATABLE` in its class do. Another model read both changes, and found them as strict.

## Tests that changed after be916987

A model-labelled review by a model that wrote none of these changes, of every test file that lost lines up to 57fca652. It did no mutation testing.

| Test | Change | Verdict |
|---|---|---|
| `LegacyLoadComparisonTest`, three methods | c8ba3ab5 declared the partner's files, since it now needs evidence. | Two had lost their undeclared input. It is restored, and the examined worker has its old verdict. |
| `LegacyDirectoryTest.equalLoads…` | It formats the partner too. | As strict for the files that must be kept. `workerWhoseReplicaIsLost…` has an undeclared partner. |
| `SubstituteSpaceTest`, `LeaseOverlapTest`, `SuccessorClockTest`, `OpenBugTest.loadOutlastsARollingRestart` | Tests on a cluster replace these expected failures. | Stricter. `successorsCommitOnlyAfter…` cannot detect its bug on a host that takes over 7 s to start a cluster. |
| `ReplacedPairTest.oldPairRefusesADroppedUser` | The expected failure now has a superuser. | Stricter: the old user must be refused. |
| `CoordinatorWatchdogTest` | A reply that never ends replaces an expected failure on elapsed time. | It shows the same bug without a clock. |
| `DefaultDifferenceTest.dropDefault…` | It asserts the written order of actions, not PostgreSQL's error. | Not fixed: that order is a documented feature. |
| `OpenBugTest.progressOfAnUpdate…` | The progress must be NULL, not below 1. | It excludes the false 100%, and requires no figure. |
| `ScriptTesterTest` | The exempt names are those of `FunctionRegistry`. | As strict: no statement can call them. |
| `AuditDurabilityTest`, `DocumentedDifferenceTest`, `EmptiedWorkerTest`, `LabelChecksumTest`, `LoadCancelTest`, `MoveSpaceTest`, `WriteAvailabilityTest` | Expected failures became assertions, most with more cases. | Stricter |
| The others | New cases, arguments or helper methods | As strict |

## Tests that changed after 640be65c

Model-labelled reviews by models that wrote none of these changes. They read the diffs, and did no mutation testing.

| Test | Change | Verdict |
|---|---|---|
| `ConcurrentDefinitionTest`, a `LIKE` case | It expected [bug 3020](bugs/bug-3020-write-reverts-concurrent-alteration.md). | As strict |
| `MaterializedViewTest.transactionsConflictOrRepeatSafely` | It expected the conflict of bug 3024. | The first replacement would have missed a lost pin. The second is stricter. |
| `ReleasePlanTest`, two cases | They expected the release of bug 2790. | As strict |
| `crashesThatLoseStagedRowsFailTheLoad`, `rollingRestartDuringALoadAsksForARetry` | Renamed; the replicas now crash together. | As strict. Crashes in turn must now succeed. |
| `S3FaultTest`, two late cancellations | 08007 and a complete export | As strict, for the changed contract of bug 2442 |
| `HistoryFiguresTest`, `CompactionMemoryTest`, `WebQuorumTest`, `ReplacedPairTest` | They had asserted, or expected, a bug's symptom. | As strict, or stricter |
| `ReplacedCoordinatorTest.originalIsAdmittedAgain…` | It waits for readiness before its last commit, after 6 of 19 runs failed at load averages over 200. | Looser in time: an incidental bound of 2 s is now 60 s. That commit takes about 1.1 s before and after the change. |
| `RebootedCoordinatorTest` | [Bug 3320](bugs/bug-3320-successor-names-no-predecessor.md) reversed one expectation. | Looser: it no longer checks that a displaced successor is admitted again. |

Another model found both of these changes justified, the first slightly looser, and the second as strict. The second passed 8 of 8 runs.

| Test | Failure | Change |
|---|---|---|
| `StatementLimitTest.refusalsNameTheirLimit` | It expected the 54001 that the fix of bug 945 replaced with the query's own error. | It expects that error, and a larger statement must name the limit. `UnneededErrorTest` has the 54001 that quotes a first error. |
| `MemoryPreemptionTest.joinDoesNotSpillBeside…`, the expected failure of bug 1284 | The bug did not show once. The first query's join was local, so it freed its table after about 0.4 s; a pause before the second join repeats that. | The first query's probe waits for rows of a blocked worker, so its table stays. |

Independent testers (models) read these changes.

| Test | Change | Verdict |
|---|---|---|
| `DiskQueueTest`, `UpgradeMountTest`, `FileUpgradeTest` | Helper methods moved. | As strict |
| `MoveSpaceTest` | An expected failure must now pass, and a new case shows bug 1411. | Stricter |
| `CatalogLimitTest.commitThatWouldStall…` | 4,500 memberships commit, and 1,500 nested roles are refused ([bug 3130](bugs/bug-3130-repeated-changes-of-one-object.md)). | As strict |
| `FailureAttributionTest.loadAndQueryOutlast…` | The reader's disk stalls last ([bug 3831](bugs/bug-3831-stall-test-raced-a-commit.md)). | As strict |
| `RevocationCostTest` | It shows cascading revocations. Its old case must pass in `EntryCostTest`. | As strict: the same sizes and bound |

An independent tester (a model) reviewed these two changes for [bug 2471](bugs/bug-2471-clock-far-ahead.md).

| Test | Change | Verdict |
|---|---|---|
| `CommitClockTest` | The expected failure became that of an unmarked commit. | Not equivalent: the old assertion still fails. It is restored as a second expected failure. |
| `StoredClusterTest` | If the machine's clock is before the stored time, it accepts 55000 and reads the time that the error names. | As strict on a machine whose clock is after the stored time. Otherwise slightly weaker: the same counts, at that other time. |

## Earlier changes, reviewed again

By the same model, which wrote only the restorations.

| Test | Suspected loss | Result |
|---|---|---|
| `queryWithDefaultSettingsResumesFromADiskBoundary` | The kill preceded the last fragment. | Restored: a second case kills the worker once that fragment has sent 20 kB, behind a stalled link. |
| `LowFreeSpaceTest.rewriteThatDoesNotFit…` | It would miss an extra file. | Restored. More free bytes only make a premature rewrite likelier. |
| `MoveSpaceTest` | Only files of bounded size | Restored with the fix of bug 1411 |
| `LinkCalibratorTest` | 2.4 GB, not 1.3 GB | As strict: each limit fails on one sample more than the calibrator's maximum. |
| `MemoryPreemptionTest.loadCompletes…` | It repeats its load. | As strict for the promise: each load must succeed, and one that needed a preemption and got none would time out. |
| `DistributionTest`, `WebPageTest` | They disable remote lookups and uneven shares. | As strict: the assertions are the same, and the settings keep the plan that they examine. |
| `FallibleJoinTest` | One seed, and 2% needless errors | Seeds 101, 103 and 104 have no wrong result and no 54001 in 500 statements each. They have 16, 10 and 4 needless errors, so 101 exceeds the 2%, as it does with 16 on ded4da57. That is [bug 114](bugs/bug-114-errors-of-window-arguments-and-join-keys.md). |

The replacements for bugs [2851](bugs/bug-2851-carrier-test-stops-its-detector.md), [2852](bugs/bug-2852-view-test-timed-the-host.md) and
[98](bugs/bug-098-tests-likeliest-to-flake.md) are this model's own.

A second model read the change of `ScrubberTest.completesAPassOnDisksThatAreNeverIdle` (18008282), and found it as strict as before. Its assertion and timeout are
unchanged. It reads 64 KiB in a simulated second, against a threshold of 8 KiB for each poll, so only the rule for an overdue pass ends the wait.

## Tests of early release

[Early release was deleted](retained-space.md). The model that did so wrote this list, and another [reviewed it](#review-of-the-tests-of-early-release-and-of-the-load-path).
`EarlyReleaseTest` is now `RetainedSpaceTest`, and `ReleasePlanTest` is `HistoryReleaserTest`.

| Test | It required | Replacement |
|---|---|---|
| `loadThatRollsBackReleasesNothing`, `spoolOnTheFileSystemOfAWorkerReleasesNothing` | Bugs 3660 and 3661 show. | The same set-up; after two rounds, the table is restored and read. |
| `RetentionTest.loadsReleaseTheOldestTablesInsteadOfFillingTheDisk` | Loads succeed, and old tables are released. | `loadOnFullDisksFailsUntilTheOperatorReleasesData` |
| `onlyTheResultOfAWritingStatementIsALoadInput`, `TemporarySpaceTest.loadInputCounts…`, `TemporaryUsageTest` | Which files count as free | None, because the code is deleted. `RoleLimitTest` has the limit of a query. |
| `unfinishedWritesCountAsUsedSpace`, `writeAwaitsALateReply…` | Writes wait for a release. | `SpaceReserveTest` has the first. No write waits now. |
| `TemporarySpaceTest.leavesRoomForTheCatalog` | 1 GiB or half stays free. | `filesTakeAtMostHalfOfTheFreeSpace` |
| `ReleasePlanTest`: `frequentReplacements…`, `absentWorker…`, `manyDrops…`, `manySmallTables…` | Which tables a limit releases | `replacementsAndDropsAreReleasedOnlyWhenTheyExpire`, and `removalBeyondTheRetainedSectionLimitFails` |
| `ReleasePlanTest`: `fullWorker…`, `spaceOfARewrite…`, `runningMerge…`, `planIsRejected…` | When a shortage releases | None: the plan has no input for space, and names no table. `stalledRoundDoesNotApplyThePreviousRetention` stays. |
| `ReleasePlanTest`: `mergeLeaves…`, `splitLeaves…`, `retainedRowsOfAnotherWorker…`, `temporaryShortage…` | Merges avoid a release. | `RewriteSpaceTest`, as below |
| `RewriteSpaceTest.dropDuringASplitAbortsTheSplit`, `splitWaitsIfItsSourceStaysRetained` | The split yields. | `tableThatIsDroppedDuringASplitStaysRetained` and `splitKeepsItsRetainedSource`: the split ends, and the retained rows are read. |
| `RewriteSpaceTest.splitWaitsForRetainedRows…`, `resizeReportsWhyASplitWaits` | A split that fits waits. | The split does not fit, and the first test ends the wait with the procedure. |
| `RewriteSpaceTest.delayedRewriteFreesDeletedRows` | Bug 3241 shows. | `rewriteDoesNotWaitForTheRetention` |
| `ModelCheckerTest.rowsMayExpireOnly…` | The fault checker excuses an expiry beside a full disk. | Stricter: it excuses none. |

## Review of the tests of early release and of the load path

A model that wrote none of these changes read the diffs of their tests. The verdicts are model-labelled, from reading, without planted faults.

| Commit | Tests | Verdict |
|---|---|---|
| d4acfc79 | The cases of bugs 3660 and 3661, `ModelCheckerTest`, `rewriteDoesNotWaitForTheRetention` | Stricter: expected failures and an excuse became requirements. |
| d4acfc79 | `stalledRound…`, `queryThatSpills…`, `twoDaysOfLoads…`, `commitTimes…`, `LargeSnapshotTest`, `AuditDurabilityTest`, `MoveSpaceTest` | As strict: the same assertions. |
| d4acfc79 | `TemporarySpaceTest` | Stricter: half stays free in all cases, within a narrower range. The largest disk has 1 GB in place of 10 GB, and the new rule has no threshold between them. |
| d4acfc79 | `loadsReleaseTheOldestTables…`, the limits of `ReleasePlanTest`, the load input and `TemporaryUsageTest` | Rightly removed: they required early release. The replacements require the opposite, and read the retained rows. |
| d4acfc79 | `RewriteSpaceTest`, and the merges of `ReleasePlanTest` | As strict for the promise, and they now read the retained rows. Splits may take space that they had to leave before. |
| d4acfc79 | `absentWorkerDoesNotLowerTheSectionLimit` | It had no replacement, although `RetentionLimit` still has the rule. `RetentionLimitTest` now has the case; it was added after this review. |
| d4acfc79 | `planIsRejectedAfterItsTableWasRestored` | Rightly removed, but the procedure does name tables, and no test races it with `UNDROP`. That [held on real processes](independent-checks-storage.md). |
| 2a31c426 | `FollowerFixture`, `TermChangeTest`, `ExportTest`, `FakeS3Server` | As strict or stricter. None was removed. |
| 0f78e73d, f3c88005 | `FrozenWorkerTest`, `CompactorTest`, `PartLoaderTest` | As strict: only signatures changed. 6b06e605, 32033f2d and 1c660340 only add tests. |
| dcc34f07 | `SnapshotReferenceTest`, and `PartLoaderTest` in place of `ShardLoaderTest` | Stricter, by a second model that wrote none of them: every variant is compared on five seeds, and dead, stalled and failing machines are new. Of the last two, only the assertions were read. |
| 64c97ed3 | `sectionsWithOneRowGroupSpreadOverAllParts` | As strict for the new rule: `partsFollowTheOrderOfTheLoads` compares the rows of each part. |
