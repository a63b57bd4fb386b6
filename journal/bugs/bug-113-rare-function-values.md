# Bug 113: three rare values differed from PostgreSQL's

**Found by** the differential tester, in the unreleased work of a3b67e70.

**Symptom.** `width_bucket(-2.5, 0, 1e3000, 2)` was 1 for 0. `to_char(interval '-84 hours', 'HH')` was `12` for `012`. A
`USING` column kept the modifiers that only one input declared, so a table made from it refused a valid value.

**Cause.** A quotient just below zero was rounded to zero. The padding ignored the sign of an hour that prints as 12.
The merged column took the physical common type.

**Fix.** Those of a3b67e70. The refusal of `to_timestamp` after the last year, which that commit also tests, was already
in 259d100.

**Test.** `number_functions.sql`, `conversions.sql` and `merged_key_types.sql`.
