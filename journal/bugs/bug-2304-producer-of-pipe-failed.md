# Bug 2304: a producer that failed after a complete line looked finished

**Found by.** A model-labelled review of the known issues.

**Symptom.** `producer | trivet load --replace t -` exited with 0 and replaced the table with partial input.

**Cause.** The end of a pipe is the same whether its writer has finished or died.

**Fix.** Before it reads, `PipeProducers` finds the pipeline's earlier commands in `/proc`. After the input ends, it fails the
load if one has a nonzero exit status, except from SIGPIPE. `/proc` has the status until the shell reaps the process, and from
Linux 6.15 a pidfd keeps it afterwards. A producer with more output than the pipe holds is always still there to be found. An
expected row count, or running the producer as a child, would protect only commands that are rewritten.

**Test.** `PipeProducerTest`.

**Cost.** One scan of `/proc` for each command of the pipeline. A wait of up to 5 s if a producer closes its output and keeps
running. A command whose nonzero status is no failure, such as `diff`, needs `|| true`.

**Still open, and no fix is possible in the loader** if the producer was reaped before the loader started, or on an older kernel before the
loader reads its status, or if it runs on another machine, in another container or as another user. In an experiment with a reader that
starts after 0.3 s, `seq 10` and `sh -c 'seq 10; kill -9 $$'` gave the same 21 bytes and left no process. With 100,000 lines, the reader
got the statuses 0 and SIGKILL. `refusesOutputOfProducerThatFailedBeforeTheLoaderStarted` is the expected failure.
