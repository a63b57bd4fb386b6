# No statement may exhaust a node's heap

## Problem

The pool covered hash tables, groups and sorts. Batches were limited in rows alone, and a coordinator
accounted for nothing that clients made it hold. On the default cluster:

| Statement | At `7026cb3` | Now |
|---|---|---|
| 1,000,000 rows joined to 100 of 64 KB, `ORDER BY note LIMIT 5` | 3 workers exit | right answer |
| An `OR` of 20,000 conjunctions; a `CASE` of 20,000 branches; 250 `count(DISTINCT)` | 2 workers exit, each | right answers |
| 163 open `COPY` statements of 12 MB | the coordinator exits | all accepted |
| 86 prepared statements of 15 MB | the coordinator exits | 53200 |

The first versions of these tests passed on the old code: a filter left batches of 250 rows, and the
`OR` stopped at the first terms. Only full batches whose rows reach every term show the fault.

## Workers

First, batches became small: a `BatchSplitter` follows every operator, and whatever can multiply bytes
(join output, expressions, sorted output, groups, window results) emits fewer rows. An expression's result
length is unknown beforehand, so a slice that overflows is repeated with half the rows. `a + b` on 2,048
rows takes 923 ns alone and 950 ns with the slicer and the splitter; the fixed cost is about 110 ns a
batch (best of 60 rounds, on a shared machine). No whole query was timed for this change alone.

That leaves rows of megabytes, times operators, times lanes. The options, compared by reasoning:

| Option | Verdict |
|---|---|
| Reserve the worst case from the pool | Lengths are unknown, so a select of 1,600 columns over 10 rows would be refused. |
| A reservation in every builder and evaluator | Every owner needs a release call, and a forgotten one leaks in a bucket loop. |
| Catch `OutOfMemoryError` | It strikes any thread, such as the event loop or a small join. |
| Charge at allocation, credit at collection, and fail the largest account when the heap is full | Chosen. No release calls, no cost for a reused buffer, and no refusal while the heap has room. |

The price: which statement fails depends on what else runs, the decision takes a full collection, and an
allocation that nobody charges has only the young generation as its margin.

What the generator found afterwards:

- A window of 1,179 calls ended two workers with 172 MB heaps. Each of its cursors had decoded all
  columns: 463,000 vectors, none charged. With 845 MB such a window took 65 s. Cursors now share batches.
- A sort of 130 MB needed 678 MB: a doubling array takes three times its size, not the 1.5 that were reserved.
- Folded constants made plans of 450 MB, and rows of 98 MB failed in the transport with 54000.
- Dividing 4 MB by 180,000 terms gave slices of one row, and 67 s for 2,500 rows. The minimum is now 64.

## Coordinators

Here sizes are known before allocation, and an idle session cannot be failed, so explicit reservations
fit better. They never wait: sessions that hold one and wait for another would deadlock. A private
allowance keeps small statements running when others hold the rest. A load's buffer shrinks as more are
open; reserving 48 MB for each would refuse the 23rd. What planning expands (views, substituted columns,
folded constants) does not follow the text's length, and goes to the heap account.

## Catalog samples

400 tables of 1,200 rows and 12 text columns made a snapshot of 119 MB.

| Option | Verdict |
|---|---|
| Shorter sample values | Ruins `LIKE` and equality estimates everywhere. |
| A sample in proportion to its table | Harms small dimensions, whose filters decide the size of large joins. |
| One budget of 8 MB, shared by the square root of table size | Chosen. It changes nothing in a catalog below the budget. |

With MD5 texts in those 400 tables, loaded in one transaction, the catalog has 12.9 MB. The first small
table keeps 41 rows, and one of 100,000 rows all 1,200. A merge now stops when either sample runs out, or
later loads would dominate. Sketches (1 KB a column) and string domains (up to 8 KB) still grow with the schema.

## Result

`trivet benchmark large-statements` on 8 cores, seeds 0 to 1,999, in 4 min 34 s: 2,634 sessions succeeded and
44 failed with 53200. No node exited, and none of 2,951 small joins failed; the slowest took 2.5 s. Sizes
were first drawn with less skew, which found the faults above but would have taken about 15 minutes.
Seeds 2,000 to 3,999, which no fix had seen, took 4 min 11 s: 2,605 and 82 sessions, and no violation.
