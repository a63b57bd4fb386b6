# Bug 122: a test replaced the request handlers of the shared cluster

**Found by** a full test run.

**Symptom.** `WebTest.cancelsQueryOnlyForItsOwnerOrSuperuser` got 404 for a running query in one full run, and passed
400 times alone.

**Cause.** `ListenerTest` created a second `SessionManager` and `WebServer` on the coordinator of the shared cluster.
Their constructors register request handlers, so later requests searched an empty query log. Only test classes that ran
later in the same JVM were affected. The product creates one of each.

**Fix.** `ListenerTest` starts its own cluster. No other test constructs either class.

**Test.** `ListenerTest` followed by `WebTest` in one JVM (`-DforkCount=1`) fails without the fix.
