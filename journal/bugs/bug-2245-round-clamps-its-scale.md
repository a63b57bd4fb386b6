# Bug 2245: `round(x, 300)` returned the scale 255

**Found by.** Independent testers, which are models.

**Symptom.** The manual says that a result that needs a larger scale is an error.

**Cause.** `DecimalFunctions` clamped the argument, so that rounding could count as infallible.

**Fix.** The scale passes through the internal `check_scale`, which raises 54000. A valid constant is folded, so such calls stay infallible.

**Test.** `DocumentedDifferenceTest.roundingBeyondTheLargestScaleFails`.

**Cost.** One more call for each row if the scale is no constant.
