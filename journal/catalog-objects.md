# The catalog of objects, and access control

## Problem

Access was two flags of a user, tested where a statement needed them, so a plain user dropped anyone's table
([bug 807](bugs/bug-807-plain-user-drops-tables.md)). Tables, views and users each had their own path, views referred to
names, and a rename rewrote the text of every dependent view. The options were compared by reasoning, except where
a time is given. The scripts of `SessionScriptTest` also run on PostgreSQL 15, so their SQLSTATEs are checked.

## Migration

Each coordinator replays old log entries from a snapshot of its own, and all must reach the same state.

| Option | Verdict |
|---|---|
| A migration entry that assigns ids and owners | Until it commits, every reader needs both forms. |
| A stored role, added when an old snapshot or the old first entry is read | A later old entry may create a user of that name, and must replay with its original outcome. |
| **Defaults of absent components, and a role that is not stored** | Chosen. An old view or role gets a hash of its name as its id, since neither could be renamed. |

`pg_legacy_owner` does not own schema `public`: its members could then drop every later table too. The cost is that a
table which one old writer recreates can no longer be dropped by another.

A label stores a hash of the text form of the views that its `INSERT` read. The record has gained components, so
`SourceHash` spells out the former text. Otherwise a retry with `now()` would fail after the upgrade.

## Where privileges are checked

| Option | Verdict |
|---|---|
| When a name is resolved | `PREPARE`, `CREATE VIEW` and `pg_attribute` bind without running, and PostgreSQL checks nothing there. |
| On the scans of the plan | Folding removes scans, and a scan does not know the view that it came from. |
| **The binder lists each use, and checks the list before it returns a plan** | Chosen. Skipping the check takes an explicit `forDescription()`. A cache of results that is keyed by the plan comes after it. |

`REPEATABLE READ` needs the latest grants and its own uncommitted ones. Applying its changes to the latest state can
fail, so a rule is evaluated in three states: the latest decides, unless the transaction's changes alter the answer.

## Concurrent changes

A grant is a difference that the state machine applies, so concurrent grants on one table do not conflict. Each
privilege that allowed a write becomes a precondition of the commit. That puts the access rules into the replay of the
log: a rule may gain cases, but must not change an old answer. A counter of all access changes would avoid that, but
each `GRANT` would then make every open write check again and repeat its commit.

## Wrong guesses

- A view in an old snapshot first used its latest owner. A user could then keep a snapshot with a text that reads a
  private table, and wait for a superuser to adopt a later, harmless text. Now both owners need the privilege.
- `DROP OWNED BY` first removed every grant to the role, so any member could take a whole group's access away.
  PostgreSQL only warns for objects of other owners.
- Each staged change applies all earlier ones again. `DROP OWNED` of 2,000 views thus exceeded a timeout of 40 s. It
  now stages its drops together, and takes 1.4 s on a loaded machine.

## Left for later

A lookup by id is a linear search: `GRANT ... ON ALL TABLES` of 2,000 relations takes 0.6 s.
