# Bug 74: each lateral aggregate tripled the plan

**Found by** the SQL tester (a model).

**Symptom.** Seven `CROSS JOIN LATERAL` aggregates failed with 54001.

**Cause.** A subquery's domain copies the outer plan, without the joins that keep all rows. An inner join was always
copied, with the domains of its own subquery.

**Fix.** A lateral aggregate without keys has exactly one row, so it is a `LEFT` join followed by a filter. For all other
subqueries, a domain of over 100 operators leaves out the last joins and filters that only drop rows. Its further
values match no outer row.

The plan that runs after an error keeps exact domains, because a further value could raise the error again. It can still reach the limit.

**Cost.** Such a large domain computes the subquery for more values.

**Test.** The second part of `subquery_operands.sql`, with 12 aggregates and with 11 limits. The script passes.
