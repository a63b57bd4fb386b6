# Bug 571: the retry compared all pairs for an operand of two tables

**Found by** a tester of the fix of bug 541 (a model).

**Symptom.** After any value's error, `JOIN customers ON trim(customer)::int = id AND amount + delay = segment` ran for over 30 s. 259d100 took a second.

**Cause.** The sum can overflow, and its error branch came before the key that joins its two tables.

**Fix.** The keys whose operands need no such product come first.

**Test.** `FailingJoinKeyTest`. The script passes.
