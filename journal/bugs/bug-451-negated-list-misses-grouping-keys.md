# Bug 451: the parts of `NOT IN` and `NOT BETWEEN` matched no grouping key

**Found by** a tester of the SQL fixes (a model), as a lead.

**Symptom.** `SELECT 1 NOT IN (k, k, 1) ... GROUP BY 1 <> k` gave 42803, and so did `k NOT BETWEEN 2 AND 4` with the keys `k < 2, k > 4`.

**Cause.** PostgreSQL expands both into the opposite comparisons before it matches keys. Trivet did so only under several grouping sets.

**Fix.** Under one set, a generated test below `NOT` also matches the key that is its negation.

**Test.** `negated_grouping_keys.sql`.
