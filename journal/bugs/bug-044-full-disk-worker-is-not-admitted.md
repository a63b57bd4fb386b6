# Bug 44: a worker with a full disk was not admitted after a restart

**Found by** the durability tester (a model).

**Symptom.** After a restart with full disks every table was unavailable, and `DROP TABLE` freed nothing.

**Cause.** Admission needs a calibration, which writes a file to each disk.

**Fix.** A disk whose calibration fails keeps its assumed rates, and its worker is admitted. A worker also starts
without a new disk that is too full for `node.toml`.

**Cost.** Until real reads have corrected it, plans assume 1 GB/s for that disk. Its seek time stays unknown until the
next calibration.

**Test.** `ImpairedDiskTest.calibrationKeepsTheRatesOfADiskThatRefusesWrites`.
