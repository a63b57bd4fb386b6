# Schemas, privileges and temporary tables

## Problem

Every user who could write could drop every table, a read-only analyst had nowhere to keep a result, and
dbt and Ibis need schemas and temporary tables. The options were compared by reasoning; nothing was timed.
The scripts of `SessionScriptTest` run on PostgreSQL 15 too, so their expected SQLSTATEs are checked.

## Relation names

| Option | Verdict |
|---|---|
| A (schema, name) pair in every record | Old log entries are replayed at each start, so every change and precondition with a name needs a second form. |
| A separator that no identifier has (NUL) | It reaches plans and messages. |
| **The key `schema.name`, or `name` in `public`, with the schema stored beside it** | Chosen. Old names are keys already. The cost: `a.b` excludes `public."a.b"`. |

## Existing users

| Option | Verdict |
|---|---|
| Grant all on the old tables to PUBLIC | New users get them too. |
| Grant all on the old tables to the old users | A nightly job that recreates a table takes it from the analysts, and no grant allows `DROP`. |
| **A predefined role with the owner's rights on all of `public`** | Chosen. It is the default of an absent component, so no migration entry can be interrupted. |

Such a member could replace a superuser's view with one that reads a private schema, so a replacement by
someone other than the owner needs `SELECT` on what it reads. `CREATE SCHEMA` needs a database privilege:
otherwise anyone could create the schema that `"$user"` finds for the administrator.

## Temporary tables

| Option | Verdict |
|---|---|
| In the session's memory | Limited to a coordinator's heap, and a second path for scans, `DELETE` and `UPDATE`. |
| On the workers, known only to the session | Repair, resizing and the collector would each need to ask the sessions. |
| **In the catalog, in a schema with a random name** | Chosen. Each costs Raft entries, as a permanent table does. |

The leader drops the schemas of a silent coordinator. If that was only partitioned, its session's
`DELETE FROM t` would next find the permanent `t`. So the session fails until `DISCARD TEMP`.

## Renames and views

A rename first rewrote the text of each dependent view. dbt's threads rename two tables of one view at once,
and both would replace that view, so one would fail with 40001. A view now keeps its text and the original key
of each renamed relation, and the catalog updates that as it applies the rename.

## Ending sessions

`pg_terminate_backend` as an ordinary function could run before the statement's filter, or twice after a
restart. The query therefore computes only its argument, and the coordinator signals the result's rows.
