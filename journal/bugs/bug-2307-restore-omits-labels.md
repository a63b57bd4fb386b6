# Bug 2307: a restore kept only the newest 50,000 labels

**Found by.** The manual stated the limit; a model listed it as a wrong answer.

**Symptom.** After a restore, the retry of an older label added its rows again. The command only warned.

**Cause.** The labels had to fit the one entry of bug 2120.

**Fix.** The restore stages all labels, in changes of about 1 MiB, after its rows. The commit of bug 2120 carries them.

**Test.** `RestoreTest.restoresMoreLabelsThanOneCatalogEntryHolds`.

**Cost.** The coordinators hold the parts in memory until the commit ends. A backup of ded4da57 whose manifest was extended to 1,051,200
labels (162 MB) was restored into three coordinators with the default heap, on a busy host, in 94 s and 60 s. In the second run, the last
entry delayed other statements by 7.3 s. The next backup took 22 s, and its restore into the same cluster 95 s. `ManifestFile` streams the
manifest, and reads it back before a backup succeeds.
