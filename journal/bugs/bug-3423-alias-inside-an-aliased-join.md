# Bug 3423: a name inside an aliased join conflicted with one outside

**Found by** an independent tester (a model).

**Symptom.** `FROM t x, (u x JOIN v ON ...) j` failed with 42712, although `j` hides the second `x`.

**Cause.** The names that a `LATERAL` item could see were checked for duplicates before the alias applied.

**Fix.** They may repeat. A reference to a repeated one gives 42P09, as in PostgreSQL, and the join that exposes both still gives 42712.

**Test.** `joins.sql`.

**Cost.** None.
