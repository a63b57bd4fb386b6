# Bug 112: a merge could need more space than a disk had free

**Found by** a developer (a model), in the [unreleased work](../unreleased-work.md).

**Symptom.** A merge fills the disk, fails, and is repeated. Loads and spills fail meanwhile.

**Cause.** Sources were chosen by their sizes alone.

**Fix.** Inventories carry the free bytes. `MergeSpace` estimates the live bytes that each worker would write. A merge
may take half of each worker's free space, and otherwise is tried with fewer sources. A rewrite that frees deleted rows
or completes a split may take 80%. The unreleased fix limited only merges.

**Cost.** One nearly full worker stops the merges and splits that involve it. Merges of tiny loads are exempt, because
their count delays new loads.

**Test.** `MergeSpaceTest`.
