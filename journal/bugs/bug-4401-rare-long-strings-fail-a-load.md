# Bug 4401: a few long strings made UPDATE and INSERT ... SELECT run out of memory

**Found by** a model, with random columns on real processes. e135abfc has it too.

**Symptom.** A table had 70,000 rows, of which 24 had a text of 67 KB, and the others one of a few short values. `UPDATE`, `CREATE TABLE AS` and `INSERT ... SELECT`
from it failed with 53200: "an operator needs 689894047 bytes", on workers of 256 MB.

**Cause.** `LoadWriter.getPeakBytes` used a bound that counts the longest entry of a dictionary for every row of the batch.

**Fix.** If that bound exceeds the usual size of a batch, the writer adds up the rows' lengths.

**Test.** `OversizedRowMemoryTest.loadReservesTheBytesOfRareLongStringsOnlyForTheirRows`, which failed before.
