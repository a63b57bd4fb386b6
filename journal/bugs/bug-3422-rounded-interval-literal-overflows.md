# Bug 3422: rounding an interval literal gave XX000

**Found by** an independent tester (a model).

**Symptom.** `interval '2562047788:00:54.775807' second(2)` failed with XX000, as did casts of such a literal and negative values.

**Cause.** `IntervalQualifier.normalizeLiteral` rounds in the parser, outside the evaluator that translates overflows.

**Fix.** It gives 22008, as the same cast of a column does.

**Test.** `DocumentedDifferenceTest.roundingBeyondTheLargestIntervalFails`.

**Cost.** None.
