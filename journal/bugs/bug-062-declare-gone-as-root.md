# Bug 62: `declare-gone`, run as root, locked out the replacement

**Found by** the operator tester (a model).

**Symptom.** The replacement abstained for ever.

**Cause.** Root owned `gone-coordinators`, so the node could not delete the declaration, and failed each request of the
replacement.

**Fix.** The command gives that directory to the owner of the data directory, and refuses a data directory that does not
exist. A declaration that cannot be deleted is logged and fails no request. There is no cost.

**Test.** `DeclareGoneTest.declarationBelongsToTheOwnerOfTheDataDirectory`, which can show the bug only as root, and
`declarationThatCannotBeDeletedLocksNoCoordinatorOut`. The script fails at 259d100 and passes now.
