# Bug 570: an inequality no longer guarded a join key

**Found by** a tester of the fix of bug 541 (a model).

**Symptom.** `orders JOIN customers ON customer::int = id WHERE day >= (SELECT max(day) - 30 FROM orders)` raised 22P02 on a row that
the filter removes. PostgreSQL answers, and 259d100 fails too.

**Cause.** That fix omitted every condition between two inputs that is no equality.

**Fix.** It is omitted only between inputs that a fallible key reads. The complete join compares the same pairs of the others.

**Open.** A scalar subquery that is no aggregate, such as `day >= (SELECT cutover FROM config)`, still does not guard the key (bug 114).

**Test.** The inequality in `fallible_keys.sql`. The script passes.
