# Bug 1340: the history stopped after a column was added

A cluster that was reopened by a build with one more history column stored no further rows. Only the coordinators' logs
showed it. No release had the bug.

The writer sent the new columns to the old table by position. It now writes only to a table with its own layout, and
reads match columns by name and type (`QueryHistoryFaultTest.readsATableWithOtherColumnsAndWritesToANewOne`).
