# Bug 51: a corrupt segment of the leader's log caused constant elections

**Found by** the durability tester (a model).

**Symptom.** With an empty follower, the tester counted 700 elections in two minutes, and the follower never caught up.

**Cause.** The appender died on the segment. The leader started a new term to replace the appender, won it, and read the
same segment.

**Fix.** Before that new term the leader reads its log. If an entry is unreadable, it writes a snapshot from memory and
purges all closed segments. A restart would discard that memory, which is the only complete copy if the third member
lags.

**Cost.** Until its next snapshot, this member cannot fall back to the previous one.

**Test.** `MemberStorageTest.emptyFollowerCatchesUpAlthoughTheLeadersLogIsCorrupt` corrupts every log, so that no
election can help. The script passes now. At 259d100 it showed the bug in one of two runs on a saturated machine.
