# Bug 109: a corrupt entry erased the later entries of the log

**Found by** a developer (a model), in the unreleased work.

**Symptom.** With the same entry corrupt on every coordinator, all later commits were lost.

**Cause.** Ratis truncates a log at its first bad entry, as a torn write requires.

**Fix.** Before Ratis starts, `LogDirectory` searches the segments for intact entries after a bad one, and for gaps.
`HistoryGuard` checks that the log reaches the saved history's version. In each case the member keeps its files until a
peer has the catalog.

**Cost.** A start reads the log once more. A power loss that persists a later unsynced entry but not an earlier one
counted as corruption, until [bug 3000](bug-3000-torn-write-counts-as-corruption.md) was fixed.

**Test.** `MemberStorageTest.entriesAfterACorruptOneAreKeptUntilAPeerHasThem`.
