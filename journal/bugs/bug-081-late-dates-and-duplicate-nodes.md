# Bug 81: late dates, and two processes with one `node_id`

**Found by** the operator tester (a model).

**Symptom.** A CSV restore refused dates after the year 294276. Two processes kept displacing each other.

**Cause.** The check for a lost time of day parsed each long date as a timestamp. Every new incarnation counted as a
restart.

**Fix.** A bare ISO date skips that check. `DuplicateNodeGuard` notices a displaced incarnation that returns, and then
refuses its displacer while another is connected. So each start of a duplicate still interrupts the original once.
Refusing every newcomer would instead delay a restart behind a half-open connection.

**Test.** `AmbiguousTextTest` and `NodeIdentityTest`. Both fail without the fix. Duplicates were tested as transports,
not as whole processes.
