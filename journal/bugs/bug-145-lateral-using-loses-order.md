# Bug 145: `JOIN LATERAL ... USING` lost a sorted view's order

**Found by** the SQL and clients tester (a model).

**Symptom.** `string_agg` over such a join read the view's rows in any order.

**Cause.** `FromBinder.bindUsing` passed on no order.

**Fix.** That of bug 119.

**Test.** `sorted_inputs.sql`.
