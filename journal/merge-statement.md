# MERGE, and the catalog that dbt reads

**Problem.** dbt's `merge` strategy sends `MERGE`, and its relation cache reads `pg_rewrite` and `pg_depend`, which
were empty. Without their rows, dbt does not learn that `DROP TABLE ... CASCADE` has dropped a view.

## One evaluation for three kinds of action

`UPDATE` derives its deletion load from the addresses in its new rows ([row-changes.md](row-changes.md)). A row
that `MERGE` deletes has no new row to carry its address.

| Option | Verdict |
|---|---|
| Rewrite to `DELETE`, `UPDATE` and `INSERT` | Not built: three joins, and a volatile source or condition chooses other rows in each. |
| Store the source, then run the three statements | Not built: still three scans of the target, and conditions are still evaluated repeatedly. |
| Load the deleted rows too, and mark them as deleted in the new load | Not built: it commits dead rows, and their values enter the statistics. |
| Store the actions in a load that never commits | Chosen. The target is joined once. Three queries of the actions find duplicates, the new rows and the old addresses. |

The price is that new rows are written twice. A statement without a `DELETE` clause could commit its actions as
its new rows; that second path is not built. Conflicts, compaction and address translation needed no new code.

The check for a row that is affected twice groups the stored addresses. A window in the main query would sort
whole rows, and would put all insertions, which have no address, in one partition.

An `INSERT` clause is refused under a load label. Ignoring the label would let a repeated job insert twice.

## Rules

An unsupported expression over an empty catalog table binds as NULL. psql's `\d+` of a view calls
`pg_get_ruledef` over `pg_rewrite`, so filling that table required the function. The first version gave a rule its
view's OID. A client that joins `pg_depend.objid` to `pg_class.oid` without `classid` would then list a view once
for each dependency, so rules have OIDs of their own.

## What was run

dbt itself could not be installed. `dbt.txt` has statements of the forms in its macros, and runs on PostgreSQL 15 too.
The text of the `get_relations` query, from a renamed copy of the adapter in its repository, was run once by hand and
returned the expected pair.
