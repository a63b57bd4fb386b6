# The bugs that a3b67e70 fixed or named

Commit a3b67e70 holds work that was never released: features, speed work, a new module layout and bug fixes. It failed
`SlowLinkTest` in CI (bug 78). The next commit restores the tree of 259d100, and the fixes are taken over one at a time.
Each bug that is settled has a file `bug-NNN-*.md` here; the others are in the README's known issues.

| Bug | What happens at 259d100 | In a3b67e70 |
|---|---|---|
| 25 | A cursor skips rows after a failed `FETCH`. | Fixed |
| 41 | `trivet load` exhausts its heap with hundreds of workers. | Fixed |
| 55 | No session is reserved for a superuser. | Fixed |
| 58 | A failed seal excludes a worker that has restarted since. | Fixed |
| 67, 108 | A flipped bit changes a coordinator's stored members (67), or its term or vote (108). | Fixed |
| 70 | Compaction gives a `REPEATABLE READ` update 40001. | Named |
| 72 | `x = 0 OR EXISTS (... 100 / x ...)` fails. | Named |
| 73 | A percentile with `FILTER` gives 42803. | Fixed |
| 83 | XX001 is reported without corruption. | Fixed for one empty and one down replica |
| 84 | Rolled-back coordinators answer before the workers reveal the rollback. | Fixed, unless both witnesses stay away |
| 86 | An all-text CSV file without a header loses its first row to the header. | Fixed where a header field recurs |
| 88 | Oversized rows and exchange reserves lie outside the memory limit. | Fixed, but leases could reach twice the budget |
| 91 | A restarted worker waits 26 s for a cut-off peer. That saturation fails no statement was not shown. | The first is fixed |
| 92 | An open `DELETE` delays merges. | Named |
| 99 | Both copies of a bucket lie on one host. | Fixed for new placements |
| 109 | A corrupt entry in the middle of the catalog's log erases the later entries. | Fixed |
| 110 | A restarted query avoids the worker that has the only intact copy of a section. | Fixed |
| 111 | A peer's 53200 fails a read without a try of the other replica. | Named |
| 112 | A merge can need more space than a disk has free. | Fixed |
| 113 | `width_bucket`, `to_char` and `to_timestamp` give values that PostgreSQL does not. A `USING` column has other modifiers. | Fixed |
| 114 | Window arguments and join keys raise errors on rows that the result does not need. | Fixed, except for two kinds |
| 115 | Errors are missing: `count(x)` and page skipping hide that of `x`, as do arrays and unreached invalid constants. | Fixed, except seed 42005329 |
| 116 | A cluster that waits for its workers reports a wrong password. | Named |
| 117 | A frozen worker delays DDL. | Named |
| 118 | One join reached its timeout after a kill. It was not reproduced. | Named |

Its other named faults are in features that 259d100 lacks (grants, schemas, temporary tables, recursion, partial
fetches, direct reads), or cost only speed: one-sided inequality joins, runtime filters with skewed keys, exchanges
beside a full pool, imprecise disk calibrations, and pauses of small workers.
