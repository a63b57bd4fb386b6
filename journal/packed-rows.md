# Packed rows from column domains

## Problem

On `siltmark-240` a node has 16 MB for exchange buffers and 239 peers, and a message costs 40 to 80 µs
of CPU whatever its size. The rows that wait in a sender's buffers therefore decide the message
count. The same rows fill hash tables, whose size decides how long a segment can be.

## Options

The sizes are arithmetic for q02's exchange (six columns, 4 MB of send buffers), not measurements.

| Option | Rows per message | Why not, or why |
|---|---|---|
| Buffer columns as `long[]`, encode at the flush | about 360 | 48 bytes a buffered row give 4 KB messages. One scatter per column. |
| Pack rows, with widths that grow as values arrive | about 1,500 | Needs no statistics, but each message carries a layout and dictionaries, buffers are repacked when a width grows, and the planner cannot know a table's size. |
| **Pack rows by domains from the catalog** | about 1,500 | Every worker derives the same layout from the plan. One or two word stores per row. |

## Choice

Loads record each column's exact range, or its values if it has at most 256 strings. `plan.Domains`
carries that through a plan by interval arithmetic, and `RowLayout` turns it into bit fields. Exchanges,
join tables and group keys share the one packer.

The risk is that a wrong domain would truncate a value silently. The packer therefore ORs all codes
together and fails the query if any bit falls outside the field, which costs one instruction a value.

A NULL takes a bit of its own and not a reserved code. That wastes up to one bit a nullable column,
and keeps the kernels free of a special case for 64-bit fields.

Measured on `siltmark-240`, keyed: q02 sends 4.1 GB for 451M repartitioned rows, 9.1 bytes a row.

## Physical types

An early sketch gave wide decimals a second, per-batch representation (longs while they fit). Any
operator that ignored it would have returned wrong values without an error, so the type alone decides:
up to 18 digits a long, and above that bytes. The optimizer narrows a type where domains prove it.
