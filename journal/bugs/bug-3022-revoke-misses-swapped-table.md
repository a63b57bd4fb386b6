# Bug 3022: a `REVOKE` beside a swap changed only the old table

**Found by** an independent tester (a model). ded4da57 has this too.

**Symptom.** A rebuilt table got the grants of the live one and took its name, while another session revoked one. Both committed, and the user could still read the table.

**Cause.** A `REVOKE` did not require the name, and a rename did not require the grants.

**Fix.** A revocation from a role that has a grant on the object requires its name. A rename of a table, view or schema requires the grants, by `UnrevokedGrants`.
The log stores only the count of revocations at the last check, since a schema can have more grants than an entry holds. For `ALL TABLES`, see [bug 3026](bug-3026-old-snapshot-changes-access.md).

**Test.** Four cases of `ConcurrentDefinitionTest.refusesCommitThatReliesOnAChangedFact`, and two of `refusesAdministrationThatMissesAChangeOfTheUser`.

**Cost.** One of the two gets 40001. A `GRANT` still does not conflict with a rename, because builds send it for whole schemas from several threads. Two new preconditions in catalog format 7.
