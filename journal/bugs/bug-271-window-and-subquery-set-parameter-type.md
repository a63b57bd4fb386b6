# Bug 271: a window or the operand of a subquery set a parameter's type

**Found by** the clients tester (a model).

**Symptom.** `DELETE ... WHERE (id, $1::date) IN (SELECT ... WHERE sold_at >= $1)` read the parameter as a date, and deleted too many
rows. A cast in a window, in `GROUP BY` or in the `FILTER` of a percentile had the same effect.

**Cause.** As in bug 185, these parts were bound earlier than PostgreSQL binds them.

**Fix.** A subquery precedes its left operand, `ORDER BY` precedes `GROUP BY`, and `WITHIN GROUP` precedes `FILTER`. Windows and the keys of
grouping sets must be bound early, so the types that they infer then are discarded, and they are bound again in their turn.

**Cost.** While a statement is described, a subquery in such a part counts twice towards the limit of 256 tables.

**Test.** `parameter_types.sql`, which fails without the fix.
