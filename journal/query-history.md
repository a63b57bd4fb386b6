# The query history

`system.queries` kept 200 statements for each coordinator, until a restart. The history must keep all for 30 days, without a cost to
statements. The options below were compared by reading the code, not by measurement. Its cost on 240 workers is not measured.

| Question | Options | Choice |
|---|---|---|
| Distribution | Random: a file on most workers for each batch. Replicated: cached on every worker. By coordinator: one bucket. | By coordinator. Two workers store a batch, and at most six store or scan the history. |
| Expiry | `DELETE`: needs a session, rewrites files, and fails if a section is lost. A ring of tables: a drop. | The ring, with a filter for the exact retention time. |
| Recent rows | A short interval: constant commits. A union with the buffers: plans too large for small workers. A write before each read. | The write. |
| Interval | Every commit causes a maintenance round, in which each worker lists its loads and syncs one file. | 30 s by the wall clock, so that the coordinators share a round. |
| Merges | The usual rule merges a quiet table after each batch, and each merge makes all workers sync again. | From 48 loads. |
| Sample | It would take from the 8 MiB that the samples of user tables share. | None. |
| Other users' rows | A filter alone lets a reader's cast run first, and its error quotes the text. | A filter, and a `CASE` on each column. |
| Unknown commit outcome | A repeat could store rows twice. | Abort the load, and then look for its record. The catalog keeps each coordinator's last one. |

Wrong guesses:

- That a query's profile is final at its end. A failed attempt's last reports arrive later, so the entry now waits for them on another thread.
- That the columns would not change soon. One was added the same day, and a reopened cluster then failed every batch
  ([bug 1340](bugs/bug-1340-history-columns.md)).
