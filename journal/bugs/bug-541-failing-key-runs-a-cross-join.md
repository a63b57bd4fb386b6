# Bug 541: a failing join key ran a cross join

**Found by** a tester of the fix of bug 396 (a model).

**Symptom.** A star join on `customer::int = c.id`, where a tenth of 500,000 orders have the customer `guest`, still ran after 60 s.
259d100 raised 22P02 in 2 s.

**Cause.** The branch that raises a key's error (bugs 114 and 396) is the join without that key, and so a cross product.

**Fix.** `JoinComponents` splits the branch into the parts that equalities connect. The parts without the failing operand only need to have
a row. A time limit for the retry was rejected, because the same statement would then fail only on a busy cluster.

**Cost.** A condition that needs pairs of two parts that a fallible key joins no longer prevents the error (see bug 570). Bug 571 was the rest.

**Test.** `FailingJoinKeyTest`, which times out without the fix. The script passes: its queries fail after 3.2 s and 0.5 s.
