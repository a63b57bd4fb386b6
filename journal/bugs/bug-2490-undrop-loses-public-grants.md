# Bug 2490: UNDROP lost the grants to PUBLIC

**Found by** reading the code (a model).

**Symptom.** After `UNDROP TABLE`, users who had relied on a grant to `PUBLIC` got 42501.

**Cause.** The restore omits the grants of roles that no longer exist, and `PUBLIC` is not a role.

**Fix.** The statement stages those grants after the restore. The state machine is unchanged, so earlier entries replay as before.

**Test.** `UndropGrantsTest`.

**Cost.** None.
