# Bug 2183: a concurrent drop removed a foreign key without CASCADE

**Symptom.** A new foreign key and a drop of its table or key both committed, and the key was gone. An independent tester,
which is a model, found it.

**Cause.** Both statements checked only their snapshots.

**Fix.** A new foreign key requires the unchanged referenced table. A drop without `CASCADE`, or a change of a column or key,
requires that no new foreign key refers to the table (`KnownReferences`). That also covers a concurrent change of the key's
type.

**Test.** `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`.

**Cost.** A new precondition in catalog format 7. Any concurrent `ALTER TABLE` of the referenced table now fails the new key
with 40001.
