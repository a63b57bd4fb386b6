# Bug 290: long group keys overflowed one array

**Found by** the core tester (a model).

**Symptom.** `DISTINCT` over 1M texts of 3.2 KB failed with XX000, "integer overflow", on a worker of 12 GB with one lane.

**Cause.** A table of groups keeps a column's keys in one array, and was bounded only by its group count and by memory. From
1 GiB on the array could not double, so each batch copied it, and at 2 GiB its offsets overflowed.

**Fix.** A table admits no more groups once its keys have 896 MiB. A final aggregate then starts a table for each partition, or spills if it
has too few groups to be partitioned, and a partial one flushes. The ties of `TopFilterOperator` have the same bound, and each of the
`PartitionBuffers` one of 32 MiB.

**Cost.** Between 896 MiB and 2 GiB of keys over 7 KB now spill although memory is free.

**Test.** `AggregationOperatorTest.keysBeyondTheLargestArrayMatchModel`, with a lower limit. The tester's script passes.
