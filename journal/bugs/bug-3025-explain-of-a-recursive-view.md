# Bug 3025: `EXPLAIN` revealed the rows that a recursive view omits

**Found by** an independent tester (a model), as a gap in the fix of bug 2190.

**Symptom.** The reader of a view whose filter is inside `WITH RECURSIVE` saw its plan. A binary search on the estimates gave a hidden value.

**Cause.** `RestrictedViews` took each scan for one that omits nothing. But the terms of a recursive table are outside the view's plan.

**Fix.** A scan of a recursive table makes the view restricted.

**Test.** `RestrictedViewTest.planOfARecursiveViewRevealsNoOmittedRow`.

**Cost.** Such readers get the limits of other views that hide rows.
