# Bug 190: the retry after an error inlined a shared input inside a CTE

**Found by** a tester of the fix of bug 114 (a model), and by 2 of 500 generated statements.

**Symptom.** A statement that uses a CTE twice gave XX000 in the retry after an error.

**Cause.** With the fix of bug 114, each use of a shared input got its own new shared inputs. `SharedInputs` inlined those of the later
uses, which it had not counted, and the check of bug 18 then found two evaluations.

**Fix.** It inlines only what it has counted once.

**Test.** The last query of `single_evaluation.sql`. The script passes.
