# Bug 580: a range join made the retry a cross join

**Found by** a tester of the fix of bug 570 (a model).

**Symptom.** After any error of a value, a join on `customer::int` followed by a range join ran for over 30 s, where
259d100 took 2 s.

**Cause.** That fix let a key's error branch multiply any inputs that have no key between them. The complete join
multiplies only the rows that the key matches.

**Fix.** A product is formed only with single rows, or with the rows whose operand fails.

**Test.** `FailingJoinKeyTest.rangeJoinSeesOnlyTheRowsThatTheKeyMatches` times out without the fix.
