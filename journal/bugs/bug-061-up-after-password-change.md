# Bug 61: `cluster up` stopped a cluster after a password change

**Found by** the operator tester (a model).

**Symptom.** It locked the administrator out, and stopped all nodes after 300 s.

**Cause.** It repeated a refused login as if SQL were not ready.

**Fix.** A refused login shows that SQL works. The command tries once, and names the file to update. `add-workers`
checks the login before it changes the profile, and URLs escape the password.

**Test.** `ClusterCommandTest.upReturnsAfterThePasswordHasChanged`, which was not run without the fix. The script fails
on 259d100, and passes now.
