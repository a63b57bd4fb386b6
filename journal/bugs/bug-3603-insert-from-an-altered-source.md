# Bug 3603: `INSERT ... SELECT *` shifted the values of a source that was altered after its first query

**Found by** an independent tester (a model), who compared pairs of transactions with their serial orders.

**Symptom.** Under `READ COMMITTED`, a transaction read `s.a`. Another ran `ALTER TABLE s DROP a, ADD c int`. Then `INSERT INTO t SELECT * FROM s` stored `s.b` in `t.a`.
No serial order gives that: after the `ALTER`, the first statement fails. In PostgreSQL the `ALTER` waits.

**Cause.** A source's columns were compared only in a transaction that had created a table.

**Fix.** `ShiftedColumns` fails a load into an existing table, unless each name that the statement reads still begins with the columns of its first query.

**Test.** Two cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`, and five of `commitsBesideAnIndependentChange`.

**Cost.** Such a load gives 40001 even if it names the columns that it reads. A transaction retains the column names of each relation that it queries.
