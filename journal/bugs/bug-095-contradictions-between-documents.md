# Bug 95: the documents contradicted each other

**Found by** the reviewer (a model).

**Symptom.** Twelve statements differed between pages, and the README gave figures of older builds without their
commits.

**Fix.** Each page now says what the code does: the queue limit is the cluster's, a restarted coordinator needs all
others once, one worker stores one copy, real links are tracked, unknown functions give 42883, sums have no precision,
and busy disks are verified too. The others were bugs of the code (16 to 20, 70 and 105). The README names each figure's
commit and layout, no longer compares with Trino or DuckDB, and says which goals are missed or unmeasured.
