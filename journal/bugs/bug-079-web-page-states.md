# Bug 79: the web page showed states that it did not know

**Found by** the web tester (a model).

**Symptom.** It dropped a silent coordinator's queries, called a hidden query lost, showed 0% in its first second, and
refused user names with a colon.

**Cause.** A missing reply was an empty list, a hidden query was 404, one sample counted as no load, and credentials
were cut at the first colon.

**Fix.** A response header names silent coordinators. A hidden query gives 403 to a user who knows its start time. The
first sample shows "measuring". The existing user names decide where credentials are cut.

**Test.** Three new cases in `WebPageTest`, in Chromium. All fail without the fix.
