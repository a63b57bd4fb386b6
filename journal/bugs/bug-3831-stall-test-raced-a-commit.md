# Bug 3831: a test of stalled disks raced a background commit

**Found by** a full CI run on a busy host, in which `FailureAttributionTest.loadAndQueryOutlastStalledSyncsOnEveryNode` got 57P03: "it has not yet received catalog version 13".

**Cause.** The test stalled the reading coordinator's disk first. The other two could then commit an entry, which that coordinator cannot apply before it has
written it. A commit at that point repeats the error.

**Fix.** The test stalls the other nodes, waits until the reader has the latest version, and then stalls its disk. Its assertions are the same.
A coordinator with a stalled disk still cannot answer once the others have committed.
