# Bug 2424: `--create` rounded subnormal numbers

**Found by.** Independent testers, which are models.

**Symptom.** `1.23456789e-320` was stored as `1.2347e-320`.

**Cause.** `NumberNormalizer.isExact` assumed that a double always keeps 15 digits, and a real 6.

**Fix.** A value below 1e-37 is converted and compared, as a long one is.

**Test.** `ValueEvidenceTest.createKeepsTheDigitsOfSubnormalNumbers`.

**Cost.** One more conversion for such values, only with `--create`.
