# One table decides whether a node was restored

**Problem.** Bugs 152, 170, 174, 280, 281, 532, 534, 562, 600 and 752 each added a condition to `RestoredWorkers`,
`ForeignFiles` or `RollbackGuard`. Three methods built the foreign, suspected and lagging workers by adding and removing
sets. Nothing said why a given worker was in a set, and one worker could be in two.

**Decision.** `RestoreDetector` is a pure function of two catalog states and the inventory between them. Each worker gets
the first of eight cases, and the catalog the first of five. A case has its evidence, its verdict and its safety argument,
and a verdict has its action. `RollbackGuard`, `ForeignFiles`, `RemovalDistributor` and `Maintenance` only fetch the
evidence and carry out verdicts.

| Option | Outcome |
|---|---|
| A truth table over boolean facts | Rejected unbuilt. The facts of a worker and of the cluster are more than ten, so nearly every cell would be a wildcard. |
| Drop `LOST_START`, since a start also sets a removal version | Rejected. A backup of 259d100 has no removal version, and so looks like an empty disk. Only its history reveals it. |
| Call every worker foreign that has lost a confirmed version | Rejected. It needs no counting, but one old disk must catch up without an operator. |
| Ordered cases | Chosen. |

The files that store evidence (`HistoryFile`, `RemovalVersionFile`, `RemovalState`) stay. So does `HistoryGuard`, which
compares the logs of two coordinators before any catalog exists to read.

**Comparison with the replaced code.** A temporary test gave both 500,000 random clusters of 2 to 6 workers. The rarest
worker case occurred 34,935 times.

| Result | Clusters |
|---|---|
| Other foreign workers | 0 |
| Other suspect or lagging workers, with a missing load and one of the two facts of [bug 752](bugs/bug-752-restart-stops-deletion.md) | 10,693 |
| Other suspect or lagging workers otherwise, foreign ones aside | 0 |
| The old code sent the removal version to a worker with an unknown entry | 33,609 |

The last row was unintended: it wrote this catalog's version into another catalog's directory. A worker now has one verdict.

**Test.** `RestoreDetectorTest` has 27 scenarios, and fails if a case has none.
