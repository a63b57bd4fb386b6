# Bug 2480: a restore omitted the settings of an existing role

**Found by.** A lead from independent testers, which are models.

**Symptom.** The `ALTER ROLE ... SET` values and the comment of a role that the target had, such as its first user, were missing.

**Cause.** `RestorePlan` gave an existing role only its memberships.

**Fix.** `ObjectEdit.RestoreRole` adds the settings and the comment that the role lacks. Its own values stay.

**Test.** `RestoreTest.existingRoleGainsTheSettingsAndTheCommentThatItLacks`.

**Cost.** A new catalog edit.
