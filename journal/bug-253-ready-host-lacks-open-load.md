# Bug 253: a returned host is `ready` without a copy of an open load

**Found by** the tester of the operator's fixes (a model).

**Symptom.** A transaction inserts while one of two hosts is down. That host returns, the other stops, and `COMMIT`
gives 53000. No acknowledged row is lost.

**Cause.** Both copies are substitutes on one host, and repair restores an open load only in place.

**State.** Open, with a test that is expected to fail. No fix has been tried yet.
