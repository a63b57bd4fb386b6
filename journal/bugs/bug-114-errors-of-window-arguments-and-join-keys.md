# Bug 114: window arguments and join keys failed on unneeded rows

**Found by** the differential tester's runs for a3b67e70. The `LEFT JOIN` below is a part of bug 87, from the review (a model).

**Symptom.** `lead(10 / quantity)` failed on the first row, which no result reads. `JOIN ... ON note::int = id` failed although the
other input was empty, or another join removed the row. So did `LEFT JOIN b ON a.kind = 1 AND b.id = a.code::int` on a row of another kind.

**Cause.** The plan that runs after an error computed both on all rows of their input.

**Fix.** That plan can now carry a data exception as a value (`ErrorCalls`).

- A window call gets NULL where its argument fails. A second call fetches the error from the same rows, and the result raises it.
  a3b67e70 counted each row's frames with a mirrored frame, which is inexact for `RANGE`; this covers all frames.
- `JoinKeyGuards` is from a3b67e70. An inner join's key is NULL where it fails, and a further branch raises the error if such a row
  survives the other joins. Other joins compute a key only if the other input has a candidate. New are the guard by the
  conjuncts on the key's own input, and that the branches share their non-repeatable inputs.

An outer join's key is still computed on rows that only a later join removes. PostgreSQL does the same when it keeps the written join order.

The first version of this fix caused bugs 190, 192, 396 and 450. The guards that would copy over 100 operators are added only
in a further run. A plan that they take beyond the limit of 5,000 operators keeps its error. So does a row that only a
subquery's filter above an aggregate or `DISTINCT` removes, since no error is carried through those.

**Cost.** Only the plan after an error changes. It runs a join once more for each operand of a key that can fail.

**Test.** `deferred_errors.sql`, with the cases of a3b67e70.

**Later.** `JoinKeyGuards` was replaced by [errors as values](../errors-as-values.md), and the open cases are in `fallible_keys.sql`.

**Open** for the operators that carry no error. `keyOfAFullJoinRaisesNoErrorOnARowThatALaterJoinRemoves` and
`keyOfAWindowRaisesNoErrorOnARowThatALaterJoinRemoves` in `UnneededErrorTest` are the expected failures.
Their results need no failing row; whether PostgreSQL raises the error depends on its plan, and was not checked.

**A failed attempt.** bf534ba9 replaced a `FULL JOIN` below a filter or join with the union of a `LEFT JOIN` and an anti join, which both carry errors.
Its results agreed with PostgreSQL ([bug 945](bug-945-size-of-the-plan-after-an-error.md)), but valid chains of such joins became 100 times slower
([bug 3280](bug-3280-split-full-joins-multiply.md)), so it was removed. A split only after the unsplit plan has failed too, with a bound on nested splits, was not tried.
