# Bug 17: a revised plan evaluated a CTE again

**Found by** the execution tester (a model).

**Symptom.** Without a fault, a sample's sums by store differed from its total by 432 rows.

**Cause.** The sample's output was freed once both summaries were committed. The revised plan read one summary, did not
recognize the other, and drew a second sample for it.

**Fix.** A revision is offered a committed output only if every non-repeatable shared input that it descends from is
offered too (`SharedFragments.isReusable`). A search always reads an offered shared input, so all uses agree whichever
outputs it picks. Each built plan is checked for two reachable fragments that compute the same such input.

Rejected: recognizing the output with the computed key, because a search may still ignore any output by cost or by
choosing another form; and never freeing such inputs, which would take memory from queries that are never revised.

**Cost.** Such a revision repeats the summaries. The decision to switch plans includes that time.

**Test.** `SingleEvaluationTest.revisionIgnoresASummaryWhoseSampleWasReleased`. The script showed the bug at 259d100, and
passes now.
