# Bug 470: one missing locale made non-ASCII arguments fail

**Found by** the loader tester (a model), as a lead.

**Symptom.** With `LANG=C.UTF-8` and an `LC_TIME` that is not installed, as `ssh` often forwards it, every command
refused a non-ASCII argument.

**Cause.** `setlocale` fails as a whole, so the JVM decodes ASCII. The launcher asked only for the character map, which
was still UTF-8.

**Fix.** The launcher also chooses `C.UTF-8` if `locale` cannot set all categories.

**Test.** The `LC_TIME` case of `LauncherTest` fails without the fix.
