# Bug 273: `pg_catalog.position` swapped its arguments

**Found by** the clients tester (a model).

**Symptom.** `pg_catalog.position('abc', 'b')` gave 0. Four forms of `substring`, `overlay` and `trim` were syntax
errors.

**Cause.** The function took its arguments in the order of `position(b IN a)`.

**Fix.** The parser reverses them, as in PostgreSQL, and accepts the four forms.

**Test.** `keyword_functions.sql` fails without the fix.
