# Bug 340: `distribution.sql` failed once

**Found by** the lead developer (a model), at 1b2a3713 on an overloaded machine.

**Symptom.** The file's case of `SqlFileTest` failed. Its output was overwritten before anyone read it, so a wrong
answer is not excluded.

**Not reproduced.** About 500 runs of the file passed, some on 2 cores, and so did 19 runs of the whole class at load
averages of 20 to 133.

At d3dc2215, 2,000 more runs passed under all 12 plan shapes, in 78 minutes at load averages of up to 680:

```sh
mvn -pl tests -am test -Dtest=SqlFileTest -DsqlFile=distribution -DsqlFileRunCount=2000
```

A mismatch now prints its plan, and `./trivet test` keeps the reports of failed tests in `target/test-failures`.

An independent tester (a model) ran `distribution.sql` on three worker processes of ded4da57, with random plan shapes and six kills.
All 2,320 statements of 20 passes had the expected output.
