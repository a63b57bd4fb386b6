# Bug 3122: a `COPY` without rows raised no failing default

**Found by** a reader of the fix of bug 2318 (a model).

**Symptom.** `COPY t (id) FROM STDIN` without rows succeeded although an omitted column has the default `1 / 0`. PostgreSQL 15 gives 22012.

**Cause.** That fix evaluates an immutable default while it is bound, but `COPY` bound its defaults on another path.

**Fix.** `COPY` uses the same binding. `trivet load` is no statement of PostgreSQL, and its omitted columns differ by file, so it still fails only for a row.

**Test.** `DefaultDifferenceTest.failingDefaultFailsACopyWithoutRows`.

**Cost.** A default that can fail is bound twice.
