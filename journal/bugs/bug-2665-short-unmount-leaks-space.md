# Bug 2665: a short absence of a disk leaves superseded sections (open)

**Found by** an independent tester (a model). ded4da57 was not run.

**Symptom.** All disks are 70% full, and one of a worker's two is unmounted for 10 s. The worker then uses over 5% more space for the same rows.

**Cause**, from reading. Repair has copied some sections of a file when the disk returns, and the others are verified. `SectionStore.putSection`
replaces the copied ones without a record in `DeletedSections`, so no holes are punched, and the file stays for its other sections.

**Status.** No fix was attempted, and no test of the suite shows it.
