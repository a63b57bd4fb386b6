# Bug 16: a restart combined two evaluations of a CTE

**Found by** the execution tester (a model).

**Symptom.** One killed worker turned a sum of 4,999,990 into 2,708,990. A sample minus its own total was not 0.

**Cause.** The CTE's output had rows on the lost worker, and was computed again. Its summary lay on another worker, and
was kept. Only checkpoints asked whether a subplan is repeatable.

Bugs 16 to 20 are one mistake. There were three definitions of repeatable (`PlanProperties`, `Repeatability` and
`SharedInputs`), and several places that used none.

**Fix.** `PlanProperties.isOperatorRepeatable` is now the only definition, for logical and physical operators.
`FragmentScheduler.dropStaleOutputs` drops every output, mirrored or not, that descends from a non-repeatable fragment
which must run again, and repeats that until nothing changes. It looks only at fragments, so it also covers those that
the optimizer adds, and writes.

As an independent check, each committed output records the attempt of every non-repeatable fragment that it came from.
A fragment whose inputs name two attempts of one fragment fails with XX000 before it starts.

**Cost.** Such a restart repeats more work. Nothing changes without a fault.

**Test.** `NonRepeatableInputTest.usesAgreeAfterAWorkerIsKilled` and `usesAgreeAfterAWorkerFailsTheLastFragment`. At
259d100, seed 26 gives a wrong answer only with the fault. The script showed the bug at 259d100, and passes now.
