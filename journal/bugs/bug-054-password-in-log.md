# Bug 54: a password at the end of a long script was logged

**Found by** the isolation tester (a model).

**Symptom.** The syntax error quoted the password in the log and in `system.queries`.

**Cause.** `QueryRecord` searched only the truncated text.

**Fix.** It searches the whole text, also for `IDENTIFIED` and `CREATE LOGIN`. The log line of a refused connection has
its control characters replaced, so a user name cannot forge a line.

**Test.** Both cases of `ClientLimitTest.redactsAPasswordAnywhereInAFailedScript` fail without the fix. The script
passes.

A later tester (a model) found that a comment after `CREATE` hid a misspelled password clause. That is redacted too.
