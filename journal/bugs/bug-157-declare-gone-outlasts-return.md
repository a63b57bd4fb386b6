# Bug 157: `declare-gone` stayed in force after the coordinator had returned

**Found by** the operator tester (a model). It was also an earlier lead.

**Symptom.** A declared coordinator resumed from a pause. Later, one old disk was enough to lose a commit.

**Cause.** Only a request of a restarted coordinator withdrew the declaration.

**Fix.** A member asks each declared peer once a second, and withdraws the declaration durably when it answers with the
same history. That request is the only cost.

**Test.** `DeclareGoneTest.declarationEndsOnceTheCoordinatorAnswers`. The tester's script passes now.
