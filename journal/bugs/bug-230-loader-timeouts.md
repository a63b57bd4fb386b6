# Bug 230: a full-size load exceeded two timeouts

**Found by** a model-labelled reading of the code.

**Symptom.** `--create` inferred types under the idle timeout, and `finish_load` had 30 minutes at any size.

**Cause.** The first was lifted too late, and the second never.

**Fix.** The session has no idle timeout. The statement timeout grows by ten times the time that the writing took, so it
stays finite.

**Test.** `LoadSessionTest.typeInferenceHasNoIdleTimeout` fails without the fix. `timeoutOfTheCommitGrowsWithTheLoad`
checks the setting; no load of that length was run.
