# Bug 2400: a hash table with skewed partitions existed twice while it was built

**Found by** an independent tester (a model).

**Symptom.** A table of 2.9 GB on 1,000 keys and one outlier ended a worker with `memory_bytes` of 4 GB by an `OutOfMemoryError`.

**Cause.** A build reserves a second copy of one average partition for each lane. Partitions are equal ranges of slots, so the outlier put all other
rows into one. Its first chunks then allocated all of its pages while the other chunks still existed. Also, each of the many empty
partitions allocated one more page ahead, counting from the table's start.

**Fix.** A partition whose entries start in more than two windows of an average partition's size first orders its chunks by window, releasing them as
it goes. Pages are allocated ahead only from the lane's own partition on. Reserving the largest partitions' real sizes would have spilled a table that fits.

**Cost.** Such a partition is copied once more. Even partitions, and one with a single hot key, are not. A join that builds on 3 million such rows took
0.31 to 0.45 s, and 0.26 to 0.31 s at ded4da57, in three alternating runs each on a busy host.

**Test.** `SkewedBuildTest`. The script passes.
