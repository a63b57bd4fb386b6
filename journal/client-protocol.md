# The client protocol: threads, cancellation and the PostgreSQL catalog

## Problem

A statement is canceled by interrupting its thread, everywhere in Trivet. The protocol server must
survive that interrupt, notice a disconnect while a statement runs, and slow a statement down for a
slow client. And real clients must be able to read the schema.

## Sockets

| Option | Outcome |
|---|---|
| A blocking socket on the statement's virtual thread | The first plan, dropped on paper. Interrupting a virtual thread that is blocked on a socket closes the socket, so a timeout during `COPY` or a large result would end the session. Noticing a disconnect needs a second thread anyway. |
| Everything on Netty's event loop | Not built: sessions block on the catalog and on queries. |
| Netty decodes into a bounded queue; a virtual thread takes from it and waits on write futures | Chosen. Both waits can be interrupted without side effects, `channelInactive` cancels the statement, and TLS is one handler. |

The interrupt is delivered and cleared under one lock (`Cancellation`), so it cannot reach the rollback
or the next statement. A statement becomes immune once it has committed: otherwise a late cancel
request could turn an acknowledgment into an error.

`ProcessClusterTest` sends 10 million rows (1.73 GB of text) to psql from a coordinator with a 512 MiB
heap. `ProtocolTest` sends 1,500 mutated extended queries and 300 mutated handshakes; they found no
internal error. A manual probe found one that they cannot reach: `ALTER USER` with a password that only
looks like a stored verifier.

## Prepared statements

They are bound and planned again at each execution, with the parameters as constants. Planning takes
milliseconds against queries of seconds, the optimizer gets exact literals, and no cached plan can
outlive the value domains that it was specialized to.

## Row-at-a-time inserts

pandas' `to_sql` with SQLAlchemy 2 and psycopg 3 sends one `INSERT` for each row. The tests had two
rows, so nobody noticed that each was a whole load. With three coordinators and three workers on a
busy machine, 5,000 rows took 131 s. Now a transaction's consecutive `INSERT`s of literals write to one
open load, which the next other statement or the commit finishes: 18.2, 12.0 and 10.7 s in three runs
on new processes. The remaining 2 ms a row were not profiled; each statement still opens a linearizable
snapshot.

## `pg_catalog`

Recognizing the text of each client's catalog queries would break with the next client release. So the
tables are real, their rows are computed from the snapshot, and catalog functions are SQL expressions
in a properties file.

The wrong guess was that tables and functions would be enough. With only those, `\dt`, `\d` and
psycopg worked, but `\l`, `\du`, `\d+` and pgjdbc's `getSchemas` failed: they use arrays, which Trivet
lacks, on columns that are always NULL here. The binder now accepts those array operations in catalog
queries. SQLAlchemy 2.1 needed one more setting (`default_table_access_method`) than 1.4, which is
the version that CI installs, so test both after a change (`TRIVET_TEST_PYTHON`).
