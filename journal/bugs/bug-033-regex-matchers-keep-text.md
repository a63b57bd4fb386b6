# Bug 33: regular expressions kept their last text

**Found by** the isolation tester (a model).

**Symptom.** 300 regular expressions on texts of 1 MB ended all three default workers.

**Cause.** Each call has a matcher on each lane. It and its two automata kept a copy of the last text, which no account
was charged for.

**Fix.** Every search runs in `RegexMatcher.consumeText`, which drops the text afterwards.

**Test.** `WorkerHeapLimitTest.regularExpressionsKeepNoSearchedText`, whose worker exits without the fix.
