# Bug 43: a long sort got its worker declared failed

**Found by** the size tester (a model).

**Symptom.** `ORDER BY end_time - start_time` on 40M rows made every table unavailable until the sorts ended.

**Cause.** An interval's key prefix was its whole days, so all rows tied. Ties were sorted by a boxed comparator that
never yielded, and the worker sent no heartbeats while all carriers were held. Wide decimals and long common prefixes
took the same path. The JDK's sort of tens of millions of prefixes did not yield either.

**Fix.** Ties are merged in the sorter's own arrays, and each 2,048 comparisons or prefixes reach a checkpoint.
`PreemptibleSort` partitions a long array into steps of 2^20 values; top filters and runtime filters use it too. An
interval's prefix is its microseconds.

**Test.** `RowSorterTest`, whose five kinds of key all fail without the fix, and `PreemptibleSortTest`.
