# Bug 807: a plain user dropped and truncated anyone's tables

**Cause.** `CREATE USER` defaulted to `READ WRITE`, a write checked only that flag, and the catalog recorded no owner.

**Fix.** Objects have [owners and grants](../catalog-objects.md). A plain user gets 42501 for the tables of others. An
explicit `READ WRITE` still allows `TRUNCATE`, but no longer `DROP` or `ALTER`.

A default of `READ ONLY` would have been one line, but each user who must create a table could still have dropped all others.

**Tests.** `sessions/privileges.txt` runs on Trivet and PostgreSQL 15. `AccessTest` checks that the users of stored
clusters keep their rights, and that a new user there has none.
