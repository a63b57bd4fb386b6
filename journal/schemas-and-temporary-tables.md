# Schemas and temporary tables

## Problem

The catalog's maps, `DropView` and three preconditions identified a relation by its name alone, and the logs
and snapshots of formats 1 to 5 store those names. Two schemas could not have relations of one name.

## Keys

| Option | Cost |
|---|---|
| Key by id | Every stored precondition and snapshot needs a second reader, and "this name denotes nothing" has no id. |
| Key by `schema.name` | A schema's rename rewrites every key in it, and a dot is valid in a name. |
| Key by schema id, NUL and name, with the bare name in the initial schema (chosen) | Old entries replay unchanged. Messages must strip the prefix. |

The coordinator's own queries of deletion loads named `public."table"`, so `DELETE` would have failed after
`DROP SCHEMA public`. They now bind their tables directly. Compaction's lease replaced other tables by empty ones
without their schema, which would have hidden a table of the same name in `public`.

## Views

A view stores its text, and the id that each written name denoted. Rewriting the text with qualified names at
creation was the alternative, but each rename would then rewrite other owners' views.

`pg_get_viewdef` used to remove schemas from column names and keep the result only if the plan was equal, which
left an outdated name where an alias hid the table. The binder now records which column references each FROM item
qualifies, and the definition replaces exactly those.

## Temporary tables

They are ordinary tables in a schema that records its coordinator. Tables outside the catalog would save the Raft
entries of each write, but repair, resizing, compaction and file collection would each need a second source of
tables. The cost of the two was not measured.

The leader already asks each coordinator which running loads it has abandoned. The same request now lists temporary
schemas. A session can outlive its schema if its coordinator is cut off, and `DROP TABLE t` would then drop the
permanent `t`, so the session refuses names until `DISCARD TEMP`.

`ON COMMIT` actions are part of the transaction's own entry, so no failure separates them from the commit.

## A wrong guess

Preconditions by schema id looked sufficient. But a transaction that copied `one.t`, and emptied `one.t` after another
had swapped two schemas' names, removed rows that it had not copied. `SchemaTest` showed that for four statements.
`SameSchema` now covers the names of the schemas that a transaction has read.

## Access rules and replay

Temporary tables changed an access rule: a `READ ONLY` role may write them. Entries used to store "this role has this
privilege", so a later release with other rules could have replayed a commit as a rejection. The coordinator now
evaluates the rule, and the entry stores its premises: the roles, the owners and one grant. If a premise changes
before the entry applies, the commit evaluates the rule again.
