# Bug 156: an upgrade changed the meaning of long names in views

**Found by** the operator tester (a model).

**Symptom.** After the upgrade from 7026cb3, a view returned other rows if an alias or a CTE had the same first 63 bytes
as a stored column or table.

**Cause.** That release did not truncate identifiers. Later ones truncated the aliases in its views' text, which then
captured the references.

**Fix.** The text of such a view is read without truncation. It is recognized by its lack of a time zone, which every
later view has.

**Test.** `StoredLongNamesTest.aliasesOfAStoredViewCaptureNoNameThatDiffersAfterTheLimit`.
