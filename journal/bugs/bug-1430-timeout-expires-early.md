# Bug 1430: a statement timeout expires up to 1 ms early

**Symptom.** `SeededFaultTest` reported three queries that were canceled after 1.8, 1.9 and 31.8 ms, under timeouts of 2, 2 and 32 ms.

**Cause.** The time for parsing counts toward the timeout, and the remainder was truncated to whole milliseconds. A client saw that only if
its round trips took less than the lost fraction.

**Fix.** The timer takes nanoseconds.

**Test.** `StatementTimerTest`.
