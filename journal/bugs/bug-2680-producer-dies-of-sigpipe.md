# Bug 2680: the loader took a producer that died of SIGPIPE for a success

**Found by.** Independent testers, which are models.

**Symptom.** `cat big.csv | tee >(head > sample.csv) | trivet load --replace t -` exited 0 on a part of the input.

**Cause.** The fix of bug 2304 exempted status 141 for every command, although the loader never closes its own input early.

**Fix.** That status fails the load if the command writes to the loader itself. The same check found two more cases of bug 2304, which stay
open: a producer that writes through a named pipe, and one that exits over 5 s after it has closed its output.

**Test.** `PipeProducerTest.refusesOutputOfFailedProducer`.

**Cost.** None.
