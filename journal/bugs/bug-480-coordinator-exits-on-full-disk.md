# Bug 480: a coordinator that started on a full disk exited

**Found by** the record tester (a model).

**Symptom.** It stayed down after the disk had space again.

**Cause.** Each start rewrites the file of the term and vote. `MemberSupervisor` retried a failed start later, but not
the first one.

**Fix.** A coordinator that has peers now waits for space, as a running one does.

**Test.** `MemberStorageTest.memberThatStartsOnAFullDiskJoinsOnceItHasSpace`. The tester's script passes.
