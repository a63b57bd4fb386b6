# Bug 2704: the loader accepted a SIGPIPE that its pipeline's filter had not caused

**Found by.** An independent tester, which is a model.

**Symptom.** `cat big.csv | tee >(head > sample.csv) | grep -v '^#' | trivet load --replace t -` exited 0 with a fifth of the rows.

**Cause.** The fix of [bug 2680](bug-2680-producer-dies-of-sigpipe.md) accepted status 141 of every command but the last, for the sake of `| head`.

**Fix.** That status is accepted only before a `head`, and only from a command that has no pipe beside its standard streams.

**Test.** `PipeProducerTest.refusesOutputThatASecondPipeHasTruncated`.

**Cost.** A producer before `sed 1000q` or `grep -m` needs `(COMMAND || true)`, which the error says.
