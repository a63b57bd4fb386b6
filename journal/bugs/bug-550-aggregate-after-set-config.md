# Bug 550: an aggregate saw the value of `set_config`

**Found by** a tester of these fixes (a model).

**Symptom.** `current_setting` in an aggregate, a window or a grouping key gave the new value, where PostgreSQL gives
the old one.

**Cause.** The fix of [bug 472](bug-472-setting-after-set-config.md) compared only positions in the text.

**Fix.** Those operands, views and grouped queries read the setting as it was before the statement.

**Test.** All cases of `SessionTest.aggregatesAndKeysPrecedeSetConfig` fail without the fix.
