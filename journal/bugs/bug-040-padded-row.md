# Bug 40: `char(n)` padding ended a coordinator

**Found by** the isolation tester (a model).

**Symptom.** `COPY TO` of 300 `char(10000000)` values ignored its timeout for 116 s, and then exhausted the heap.

**Cause.** Only the output pads such values, so no check saw their size. `COPY TO` reserved no buffer at all.

**Fix.** A result reserves eight times the declared width of its `char(n)` columns, also in `COPY TO` and cursors, and
even if its values are NULL. Formatting has a checkpoint after each long value and each 64 KiB.

**Test.** `ClientLimitTest.refusesARowWhosePaddingDoesNotFit`. Without the fix only its cursor case was run, and fails.
The script gets 53200 after 0.3 s.
