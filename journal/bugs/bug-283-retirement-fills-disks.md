# Bug 283: a retirement filled the other disks, and could not be undone

**Found by** a tester of resizing (a model).

**Symptom.** Retiring one of three workers that were 73% full filled the other two. After it was added back, they
stayed full and `catching_up`, and loads failed with 53100.

**Cause.** Moves ignored free space. The full workers then had no space for their new buckets, nor for the rewrites
that free their old ones (bug 282).

**Fix.** `MoveSpace` limits each round's moves. They leave the space for the target's largest coming rewrite, and a
fifth of its capacity if its buckets do not fit. A move that waits for space delays no deletion, and does not make
its target `catching_up`. The repair of a lost copy is not limited. The retirement is still accepted, and resumes
once it fits.

A worker whose disks had all failed a write also reported no free space for 30 s, although it went on writing to
them. It now reports their space.

**Cost.** One more pass over the sections in each round. A move that would take over 80% of a worker's free space,
and leave it over 80% full, now waits.

**Limit.** The estimate uses each load's mean section, so the copy of a very skewed bucket could still fail with 53100 (bug 442).

**Test.** `MoveSpaceTest.retirementThatDoesNotFitLeavesFreeSpaceAndCanBeUndone`, which fails with the fix disabled.
The tester's script passes, also with a load during the retirement and a check that the second move ends.

**Is that `ready` safe?** By a reading of the documented steps, yes. A retiring worker is stopped once it is `spare`, and the
launcher waits for `moving_load_count`; neither uses `state`. A rolling restart does, but a move waits only for a section whose two
recorded copies exist, on two hosts if there are two. The exception was a retiring holder (bug 443).
