# Bug 2309: load labels filled the heap, and slowed every commit

**Found by** reading the code (a model).

**Symptom.** Each labeled commit copied the map of all labels, and every entry copied and searched all tables. A year of a
load every 30 s took an estimated 2 GB during a snapshot, which stopped all commits every 512 entries.

**Cause.** The catalog's maps were copied for each version, and a snapshot was encoded and decoded in memory by the thread
that applies entries.

**Fix.** `IndexedMap` is a persistent map with indexes by id, schema, input, role, replica map and expiry. Labels share their strings.
A large snapshot is written on its own thread, and less often. An index on disk was not needed for a year, and would add a second
kind of file to every snapshot, transfer and backup.

**Tests.** `CatalogGrowthTest.commitAllocatesLittleMoreInALargeCatalog`, `IndexedMapTest` and `LargeSnapshotTest`.
`trivet benchmark catalog` gives [the figures](../../docs/internals/catalog.md#size).

**Cost.** A new dependency, PCollections. A large catalog keeps a longer log, up to twice its own size. Labels are still never
dropped, so they eventually reach the catalog's limit, which a larger heap raises.
