# Bug 2162: the tools ignored some of libpq's variables

**Found by.** Independent testers, which are models.

**Symptom.** With `PGOPTIONS='-c search_path=staging'`, `trivet load --replace sales` replaced `public.sales`.

**Cause.** `LibpqSettings` translated only the variables of authentication and TLS.

**Fix.** Every command that takes a URL uses `SqlUrl`, and the table below covers libpq's other variables. `PGPORT` and
`PGHOSTADDR` had the same effect as `PGOPTIONS`: the command could reach another cluster than psql.

**Test.** `ConnectionSettingsTest`.

**Cost.** None in speed. A command that ran with one of these variables now follows it or is refused.

| Variable | Now |
|---|---|
| `PGOPTIONS`, `PGTZ`, `PGDATESTYLE`, `PGPORT`, `PGDATABASE`, `PGLOADBALANCEHOSTS` | Applied |
| `PGTARGETSESSIONATTRS` | Accepted, except for the values that ask for a standby or a read-only server |
| `PGHOSTADDR` | Refused |
| `PGHOST`, `PGUSER` | The URL must have both, and overrides them |
| `PGSERVICEFILE`, `PGSYSCONFDIR` | Matter only with `PGSERVICE`, which is refused |
| `PGSSLCERT`, `PGSSLKEY`, `PGKRBSRVNAME`, `PGGSSLIB`, `PGGSSDELEGATION`, `PGREQUIREPEER` | Ignored: a coordinator has no such login, and no Unix socket |
| `PGCLIENTENCODING`, `PGGEQO`, `PGSSLSNI`, `PGSSLCOMPRESSION`, `PGSSLMAXPROTOCOLVERSION`, `PGMINPROTOCOLVERSION`, `PGMAXPROTOCOLVERSION`, `PGLOCALEDIR` | Ignored: they choose no server, table or result. `--encoding` describes a file. |
