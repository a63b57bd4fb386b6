# Bug 106: long strings exhausted the loader's heap

**Found by** the loader tester (a model).

**Symptom.** 8,200 strings of 100 KB failed with one thread.

**Cause.** A batch had 8,192 rows of any size.

**Fix.** The batch size follows the page headers, and a batch is converted in slices of 2 MB, because dictionary entries
repeat. A page must still fit the heap.

**Test.** `LoadMemoryTest.loadsLongStringsOfADictionary`. It fails without the fix, and the reproduction script passes
with it.
