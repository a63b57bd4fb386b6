# Bug 49: semi joins on frequent hashed keys were quadratic

**Found by** the SQL and execution testers (models).

**Symptom.** `EXISTS` or `IN` on a frequent text, numeric or floating-point key gave no answer in 60 s, where integers
took 1.4 s.

**Cause.** A right semi or anti join skipped a marked key only if equal codes prove equal keys. A plain one listed up to
a batch of pairs for each probe row before it verified any.

**Fix.** The prober first verifies only each row's first pair. A match decides a plain join's row. In a right join
without a residual condition, a match with a marked row does too, since the row that marked it marks all duplicates. A
right join with a residual condition still compares all pairs of a key.

**Test.** `FrequentKeyJoinTest`, which reaches its timeout without the fix.
