# Revoked access must hold

## Problem

A session knew its user by name, and read the rights from its statement's snapshot. So it became any new
user of that name, and under `REPEATABLE READ` it kept revoked rights. The same held between the two catalog
reads of a login, and for the query history. The web port read a local copy that can be arbitrarily old.
The options were compared by reasoning; nothing was timed.

## Sessions

| Option | Verdict |
|---|---|
| `DROP USER` tells every coordinator to close the sessions | A partitioned one misses the message. |
| Identify a user by the verifier | A password change would end sessions, and a verifier can be supplied. |
| **A random id for each created user** | Chosen. Stored users read as id 0, which no new user gets, so nothing is migrated. |

`REPEATABLE READ` now pays one quorum read for each statement, as `READ COMMITTED` does. Fetches and running
statements are checked against the local copy instead: their rows were authorized, and a finished result
should not need a quorum. A partitioned coordinator therefore still serves such rows. An idle connection of a
dropped user stays open, and can do nothing.

## The web port without a quorum

| Option | Verdict |
|---|---|
| The local copy, once it has caught up after the start | A partitioned coordinator shows SQL text to a dropped user, and lets them cancel queries. |
| Refuse everything | Metrics end just when they are needed. |
| **Refuse all but `/metrics` for logins that this process has confirmed** | Chosen, and [narrowed later](bugs/bug-2316-dropped-user-reads-metrics.md), because a user dropped during a partition read the cut-off side's counters. |

## Password guesses

A limit for each user lets anyone lock out the administrator, and one for each address lets one user behind a
proxy lock out the rest. A delay after a failure stops no client that gives up early or runs in parallel. The
limit is therefore on the pair, and is checked again after the password, under one lock. It does not limit one
guess for each of many names.
