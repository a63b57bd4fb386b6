# Bug 277: a non-ASCII label was applied twice

**Found by** the clients tester (a model).

**Symptom.** A load under cron and its retry from a shell both stored their rows.

**Cause.** Without a locale, the JVM replaces each non-ASCII byte of an argument with U+FFFD.

**Fix.** The launcher then chooses `C.UTF-8`. The command refuses an argument that still cannot be decoded.

**Test.** `LauncherTest.readsArgumentsAsUtf8WithoutALocale` fails without the fix.
