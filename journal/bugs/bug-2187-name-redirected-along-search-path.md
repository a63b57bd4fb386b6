# Bug 2187: TRUNCATE emptied the next table of the search path

**Symptom.** A transaction copied `orders`, another dropped or renamed `staging.orders`, and `TRUNCATE orders` emptied
`public.orders`. An independent tester, which is a model, found it.

**Cause.** The read set was keyed by the schema to which a name resolves now, and not by the schemas that the name tries.

**Fix.** `NameResolver` reports each resolution with every schema that it tried. `ResolvedNames` keeps what the committed
catalog had in those when a query first read the name. If a later resolution finds a difference, no statement may remove rows
from its result, alter it or drop it. That also covers a renamed or dropped schema, a revoked `USAGE`, and a new table
earlier in the path. Only committed states are compared, so a transaction never conflicts with itself.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`. `commitsBesideAnIndependentChange` has the cases
that must still commit.

**Cost.** A few map entries for each name of a statement. Any `ALTER TABLE` of a redirected name now gets 40001.
