# Errors as values in the plan that runs after an error

**Problem.** Bugs [72](bugs/bug-072-unguarded-subqueries-and-sort-keys.md), [114](bugs/bug-114-errors-of-window-arguments-and-join-keys.md),
[640](bugs/bug-640-key-guard-before-a-later-filter.md) and [711](bugs/bug-711-computed-key-of-a-subquery.md) had one cause. A join decided whether
a failing row was needed, although later operators decide that. Each fix copied more of those operators below the join, and left a remainder.

**Design.** The first plan is unchanged, and raises eagerly. In the plan after an error, a value can be an error, and a row can be
uncertain: it stands for any number of rows with its known values. Filters, joins, aggregates and unions pass both on in `TEXT`
columns. They drop an uncertain row only if they would drop all rows that it stands for. Other operators and the root raise the error.

- An inner join emits a row whose key fails once, with errors for the other inputs' columns. A semi join tests the remaining conjuncts.
- Other joins find the affected left rows with a mark join. An error overrides a match, because a group can lack rows whose key failed.
- Both take a copy of an input, so only operands that have really failed get one. Others remain hash keys, and report their first failure.
  The statement then runs again. Most fallible keys, such as `id + 1`, never fail.

`JoinKeyGuards`, `SpeculativeKeys`, the guard of a subquery's predicates and the last run without guards are deleted.

**Oracle.** Whether PostgreSQL raises an error depends on its plan. So `FallibleJoinTest` replaces each failing cast by seven
substitutes, and requires that an answer is PostgreSQL's for all of them.

| Of 2,500 statements (500 each from seeds 101 to 105) | 4b242d6e | This design |
|---|---|---|
| Wrong rows | 0 | 0 |
| The cast fails only in Trivet | 176 | 43 |
| The cast fails only in PostgreSQL | 132 | 264 |
| 54001 | 1 | 4 |

The second column was measured before the last fix listed below. The test counts 54001 as a wrong result, so seeds 101, 103 and 104 fail it.

**Bug 945.** 4b242d6e finished seed 106, but this design did not. Whenever a run revised its plan, each join graph hashed the whole
plan of each input once for each input of each correction, and a plan after an error has many large graphs. `JoinCorrections` now
uses `equals`, which stops at the same object or at the first difference. In one run each on a loaded machine, statement 211 went
from 66 s to 8 s, and statement 485, which had not finished when its run was stopped, took 19 s.

The plan also grew exponentially with the depth of joins whose keys fail, because each copied its input, which held the copies
of the joins below. Now a join copies an input only if it has at most twice the operators of the whole original plan. Otherwise it emits
its undecided pairs itself: its condition becomes "the keys match, or one fails", whose arms the [join indexes](join-indexes.md) find.
For an outer, semi or scalar join, two windows then leave one such pair for each left row (`UndecidedPairs`). That form takes time
in proportion to the failed rows times the other input, and has no key to partition by, so the first joins keep their copies.

Seed 106, whose statement 263 gave 54001, now has no wrong result in 500 statements. With the new form forced on every join,
neither had 300 statements of seed 101. `NestedFailingKeysTest` has six forms at depth 8, and the three statements below. Those still take
seconds, since each failing operand costs a further run. Storing the input once was not built: each use of a `Shared` node holds its own copy
of the subplan, so planning would have stayed exponential.

A later independent test (by a model) ran 326 statements with failing keys in up to seven nested joins, on tables of at most seven rows.
None had a wrong result or 54001. One exceeded a timeout of 30 s, and raised its error after 20 s when repeated, both on a loaded machine.

**Options and failures.**

- Letting a failed key match every row is exact, but quadratic in a column of invalid values. It serves only large plans.
- A wildcard key in the hash join needs a broadcast in each partitioned join, and code on the path of correct queries. It was not built.
- The first version kept the domains that guard subqueries. Their copies multiplied with those of failing keys, and 43 of 1,200 statements
  got a further error; the ten that were read were all 54001. Now the first plan after an error has no guards.
- `LIMIT 1` as the test for an empty input is not repeatable, so a later copy failed `PlanCopies.checkSingleEvaluation`. It is an aggregate now.
- A stored column of errors can be a dictionary with an empty entry for NULL, on which `raise_error` failed with an internal error.
- PostgreSQL avoids many errors by making outer joins inner ones. The optimizer's rule for that (`NullRejection`) now also runs before errors are placed.
- A filter above an outer join could not reject a column that a failed key below had made unknown. `EarlyFilters` applies it to the inputs too.
- Carried through its aggregate, the demand for a shared input became a constant predicate, and `unneeded_ctes.sql` failed. It is raised in place.

**Remainder.** No error passes through a window's keys, a sort, `LIMIT`, grouping sets, a full join, a CTE with several uses or a volatile call. A cardinality
violation is not a value, nor is the error of an operand that reads both inputs of an outer join or subquery. Only plans with one of these
fall back to guarded subqueries, with the size limit of bug 72. If several right rows of an outer join fail, the message can be that of another one.
A failed row is compared with the whole other input if an inequality or a second failing key also connects the two.

## Cases of bug 945 from an independent test

A tester (a model) ran 4,215 generated statements with failing divisions. None gave a wrong answer, and five gave 54001.
Before the fix, the first statement below raised its error after 4 s, against 1.5 s in 4b242d6e. The second gave 54001, where 4b242d6e and
PostgreSQL give 22012. The third gave 54001 with only two divisions.

```sql
create table z6000000_0(a int,b int,c int); copy z6000000_0 from stdin;
3	6	2
3	1	2
0	4	1
1	3	\N
1	1	3
\.
create table z5000000_1(a int,b int,c int); copy z5000000_1 from stdin;
2	1	6
3	4	2
6	0	\N
1	3	\N
1	4	3
1	3	6
1	6	3
\.
create table z5000000_2(a int,b int,c int); copy z5000000_2 from stdin;
6	2	1
1	\N	3
\N	3	0
\.
create table z5000000_3(a int,b int,c int); copy z5000000_3 from stdin;
2	2	2
3	1	1
3	1	2
3	1	1
3	1	2
6	6	4
4	3	2
\.

SET statement_timeout='30s'; SET trivet.forced_optimizations='eager_aggregation,semi_join_reduction';select o.a from (select t1.a a,t1.a b,t1.a c from (select t3.b a,t3.a b,t3.c c from z6000000_0 t3 union select t4.c a,case when t4.c=6 then (6/t4.a) else 2 end b,t4.a c from z6000000_0 t4) t1 where t1.a = (select (count(distinct (6/t6.a)))::int from (select t9.b a,(count(*) filter (where (6/t9.c)=2))::int b,(count(*) filter (where t9.a<3))::int c from (select t13.b a,t13.a b,t13.a c from z6000000_0 t13 where t13.b in (1,4)) t9 group by 1) t6 where t1.b = t6.b)) o where (6/o.a) < any (select t20.b from z6000000_0 t20)

SET statement_timeout='30s'; SET trivet.forced_optimizations='remote_lookups,range_filters,deferred_joins,partition_reuse';select o.a,o.b from (select t2.c a,t1.c b,t2.c c from z5000000_3 t1  join z5000000_2 t2 on t1.c = (6/t2.c) and (6/t1.c)=3) o where o.c = (select (count(distinct t5.b))::int from z5000000_1 t5 where coalesce(o.c,o.c) < (6/t5.c) and o.b=(6/t5.a))

create table z25000000_1(a int,b int,c int); copy z25000000_1 from stdin;
2	6	\N
2	3	3
2	6	2
3	0	3
1	\N	3
\.
select o.c from (select (6/t1.a) a,(count(*))::int b,(count(*) filter (where t1.a=3))::int c from z25000000_1 t1 group by 1 having (count(distinct (6/t1.b)))::int>1) o where o.b = (select (count(distinct t7.a))::int from z25000000_1 t7 where o.c = t7.b and coalesce(t7.b,o.c)=1)
```
