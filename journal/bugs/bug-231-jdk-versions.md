# Bug 231: the launcher accepted JDKs that hang virtual threads

**Found by** a model-labelled reading of the code.

**Symptom.** Not reproduced here: only 25.0.3 was installed.

**Cause.** JDK-8369227. Hardwood's issue 1230 and pull request 1046 report it as fixed in 25.0.3 and 26.0.1.

**Fix.** The launcher skips earlier releases, so their users must update the JDK.

**Test.** `LauncherTest`, which fails without the fix.
