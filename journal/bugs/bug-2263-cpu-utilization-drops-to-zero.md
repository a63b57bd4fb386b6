# Bug 2263: the page showed busy workers' CPU as 0%

**Found by.** Independent testers, which are models.

**Symptom.** Workers that had used 10 minutes of CPU showed 0% in 6 of 47 refreshes of a CPU-bound join.

**Cause.** `workers.js` divided each total by its own measured `coreCount`, and then subtracted.

**Fix.** Both samples are divided by the latest count.

**Test.** `WebPageTest.cpuUtilizationSurvivesAChangeOfTheCoreCount`, in Chromium.

**Cost.** None.
