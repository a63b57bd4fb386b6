# Bug 2810: statements could call internal functions

**Found by** an independent tester (a model), as a lead.

**Symptom.** `SELECT digest_row(1)`, `is_sampled(0.5, 'a', 1)` and `"not"(true, false)` returned values. PostgreSQL gives 42883.

**Cause.** Casts, operators and clauses are bound to functions of the registry in which a statement's calls are looked up too.

**Fix.** The parser gives such a name a schema, so the binder finds no match. `ScriptTesterTest` fails for a function that is neither in
`FunctionRegistry.INTERNAL_NAMES` nor compared with PostgreSQL.

The first version broke a `REPEATABLE READ` row change after a merge, because `AddressTranslationBinder` called `digest_row` from SQL text.
`CompactionIsolationTest` showed that. The digest is now a column of its scans.

**Test.** `InternalFunctionTest`.

**Cost.** A stored view or default that calls one of these undocumented names fails until it is replaced.
