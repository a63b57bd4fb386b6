# Bug 3543: a resize waited silently for a bucket split

**Found by** an independent tester (a model), by reading the fix of [bug 2790](bug-2790-merge-displaces-undo-data.md).

**Symptom.** `trivet cluster add-workers` and `retire-worker` printed nothing while a bucket split waited for space, which can take the whole retention.

**Cause.** They polled only whether the data had moved.

**Fix.** They also poll `system.placement_warnings`, and print the cause once for each table.

**Test.** `RewriteSpaceTest.resizeReportsWhyASplitWaits`.

**Cost.** One more query each second while they wait.
