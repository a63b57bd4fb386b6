# Bug 4550: `trivet load`, `export`, `backup` and `restore` failed at login

**Symptom.** Unless the user had set a time zone for the connection, these commands failed with `malformed array literal: ""`. No release had this bug.

**Cause.** `RoleTimeZone` selected the role's settings with `rolconfig <> ''`, and that column had changed from `text` to `text[]`.

**Fix.** The condition is `rolconfig IS NOT NULL`.

**Test.** `ConnectionSettingsTest` already failed without the fix.
