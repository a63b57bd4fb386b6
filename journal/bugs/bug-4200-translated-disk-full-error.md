# Bug 4200: a full disk was recognized by English text

**Found by** a model, by reading.

**Symptom.** With `LC_ALL=de_DE.UTF-8`, a write to a full device gave 58030, not 53100. So did an exceeded quota in any locale.
By reading, a coordinator that opened its catalog then took the failure for corruption.

**Cause.** The JDK reports an errno only as the text of `strerror` (`UnixException.errorString`), which the locale translates.

**Fix.** `SpaceErrors` asks `strerror` for the texts of `ENOSPC` and `EDQUOT`. `Disk` and `MemberSupervisor` both use it.

**Test.** `SpaceErrorTest` writes to `/dev/full` in two German locales. Its quota case has only the C library's text, and no real quota. All three failed before the fix.

**Limit.** The free space that a worker reports ignores user and group quotas, so the bounds on temporary data do not protect a quota.
