# Defaults, keys and rewrites in ALTER TABLE

**Problem.** Schemas written for PostgreSQL failed at their first `DEFAULT` or `PRIMARY KEY`, and a wrong type or distribution
key could be corrected only by copying the table, which lost its views and grants. Each option below was chosen
by its effect on correctness, and only the chosen ones were timed.

## Rewrites

| Option | Outcome |
|---|---|
| Convert old loads while scanning them | Rejected. Domains, page bounds, buckets and the sort order all depend on the type. |
| Copy to a new table id, and swap | Rejected. Views, labels and grants refer to the id. |
| Truncate, redefine and load in one catalog entry | Chosen. It is the path of a restore, so it keeps load labels. |

A rewrite costs about as much as a copy. On 20 million rows of three columns and three local workers, in one run each on a busy
machine, `CREATE TABLE AS` took 6.2 s, `SET DISTRIBUTED BY` 6.8 s, `ALTER ... TYPE` 5.9 s and `ADD ... DEFAULT` 5.0 s.

The actions of a statement only edit a list of column sources, and one query reads the table as it was before the statement. That
gives PostgreSQL's meaning to several `USING` clauses, and one rewrite for any number of actions.

`TRUNCATE` in autocommit ignores concurrent loads, since it could as well have begun later. For a rewrite that would lose
acknowledged rows, so it has a precondition of its own, `ExaminedRows`. `SET NOT NULL` uses it too. The cost: a table that is
loaded more often than it can be rewritten needs a pause. Loads that commit later fail by `SameDefinition`, as they did before.

Retained loads are read in the table's current layout. After a change of type they would be decoded wrongly, and after a change of
distribution a co-located join would miss rows. So the change releases the table's history. A layout for each retained load would
avoid that, and is not built. `ADD COLUMN ... DEFAULT` keeps the history. It rewrites, where PostgreSQL stores the value once:
every scan, the statistics and compaction would otherwise have to know that value.

## Defaults

The catalog stores the text, which each statement binds. `COPY` and the loader evaluate it after they have computed a labeled load's
checksum. Otherwise a retry with `DEFAULT now()` would look like other data. The first version evaluated whole batches, and a
default of 180 KB a row exceeded the coordinator's memory. It now uses the slices of any other projection.

## Keys

A foreign key names a table id, a key id and positions in that key, so a rename changes one table. Each catalog entry removes the
foreign keys whose key is gone. That one rule covers `CASCADE`, concurrent drops, `UNDROP` and partial restores.

Most of the work was in the clients. Their catalog queries had passed only because `pg_index` and `pg_constraint` were empty, and the
binder skips what it cannot bind in an empty catalog query. With rows they need `unnest`, `generate_subscripts` and `_pg_expandarray`
in a select list, `array_agg`, and array types on the wire. These exist for catalog queries only, over text. The first version sent
`conkey` as text, which SQLAlchemy 2 accepted and 1.4 did not. It also sent `indkey` as text, and psqlODBC's `SQLStatistics` then
crashed its process. That column is now an `int2vector`. The ODBC calls were checked once with pyodbc, and no test repeats them.
