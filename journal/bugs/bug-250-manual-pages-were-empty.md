# Bug 250: two pages of the manual were empty

**Found by** a tester (a model).

**Symptom and cause.** 45d8213f emptied `docs/resizing.md` and `docs/internals/storage.md`. A one-off script that rewrapped their
paragraphs opened each for writing before it read it. No release had that commit's pages.

**Fix.** 7dd3a739 restores both. A word diff against the earlier pages shows only one intended change. There is no test.
