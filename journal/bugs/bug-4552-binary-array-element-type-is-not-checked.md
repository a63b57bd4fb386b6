# Bug 4552: the element type of a binary array parameter is not checked

**Symptom.** A binary `integer[]` parameter whose header names the element type `text` or `double precision` is accepted if each element has four bytes.
PostgreSQL gives 42804. Only hand-written messages showed this.

**Cause.** `BinaryArray.readHeader` skips the flags and the element OID.

**Status.** Not fixed. A check needs tests of the OIDs that drivers send for `varchar[]`, `text[]` and untyped parameters.
