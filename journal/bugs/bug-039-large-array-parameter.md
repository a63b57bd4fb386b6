# Bug 39: a large array ended its coordinator

**Found by** the clients tester (a model).

**Symptom.** `= ANY($1)` with 16 million elements exhausted the heap.

**Cause.** Only the text was reserved, not the objects for each element.

**Fix.** `ArrayBinder` reserves 768 bytes of session memory for each element while it parses, for parameters and
literals alike. Decoding a binary array reserves its text. Both loops have checkpoints. On a default coordinator,
200,000 elements succeeded in `ANY` and 900,000 in `unnest`, as did 12 sessions with 100,000 each.

**Test.** `ClientLimitTest.refusesAnArrayWhoseElementsDoNotFit` fails without the reservation. The script now
passes, also with 40 sessions.
