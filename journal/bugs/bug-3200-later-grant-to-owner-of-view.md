# Bug 3200: a later grant to a view's owner revealed its former rows

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** A view got a filter, and only then did its owner get `SELECT` on its table. An older `REPEATABLE READ` transaction read the unfiltered rows.

**Cause.** The fix of [bug 3021](bug-3021-later-grant-reveals-former-version.md) examined only the table of the later grant.

**Fix.** `LaterGrants` also gives 40001 if that view, or one above it, has changed.

**Test.** Two cases of `PrivilegeTest.laterGrantRevealsNothingThatWasRemovedBeforeIt`.

**Cost.** None without a later grant.
