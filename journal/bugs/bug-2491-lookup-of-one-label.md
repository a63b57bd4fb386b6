# Bug 2491: the lookup of one label computed a row for every label

**Found by** reading the code (a model), while sizing the catalog for a year of labels.

**Symptom.** `trivet load --replace` and `trivet cluster up` query `system.loads`, which put all its rows into the plan.
With a year of labels that took 67 s on a busy host, and `cluster up` waits 30 s for the answer.

**Cause.** A system table's rows were computed before its filter was known.

**Fix.** A query of `system.loads` alone with `label = ` a literal or parameter finds that label in the catalog's map.
`trivet cluster up` uses that form too.

**Test.** `LabelLookupTest`.

**Cost.** None. Any other query of `system.loads` still computes, and is charged for, a row for each label.
