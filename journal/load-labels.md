# A label that stays set must not discard the next load

## Problem

`SET trivet.load_label` lasts for the session, like any setting. A script that set it once and then
loaded a second file got `COPY 0` and a notice, which most drivers hide: the file was lost. The
promise is only that a load whose label is committed is not applied again.

## Options

| Option | Why not |
|---|---|
| Clear the setting at commit | A retry in the same session, without a second `SET`, is applied twice. |
| Refuse every load until the next `SET` | That same retry gets an error for a load that is saved. |
| Compare the statements' text | `COPY t FROM STDIN` has the same text for every file. |
| Store a checksum with the label in the catalog | A retry from a new session may rightly differ (`now()`, a changed source table), and the catalog format would change. |
| **Compare a checksum of the rows, within the session** | Chosen. |

A client that sets a label names the next load, and is trusted. Only when the label is left over from
an earlier commit of the same session does `LoadLabelGuard` compare the table, the row count and the
sum of the rows' hashes: a repetition is skipped, and anything else is an error. These options were
compared by reasoning, not by measurement.

## A label that is reused for another table

Such a load was skipped with exit status 0. It cannot be a retry, so it is now an error. Comparing with
the label's first table was not enough, because one transaction may load several tables under one
label: the catalog now keeps the ids of all of them. Ids and not names, because skipping the load of a
table that was dropped and created again would leave it empty. Labels in older snapshots know only their
first table; the last 1,000 loads supply the others, and beyond those a retry gets the error.
