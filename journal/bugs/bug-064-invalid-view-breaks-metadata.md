# Bug 64: one invalid view broke all column metadata

**Found by** the operator and isolation testers (models).

**Symptom.** A view that no longer bound, after an upgrade or because a view that it reads had grown, failed every query
of `pg_attribute` and `information_schema.columns`. The error did not name it, and it could not be replaced.

**Cause.** Views are stored as text. The catalog tables and `CREATE OR REPLACE VIEW` bound that text, and passed on any
error.

**Fix.** Such a view is listed with its stored column names and the type `text`, and a replacement must only keep those
names. An error in a view's text names the view. Timeouts and lack of memory are still errors.

**Test.** `ViewMetadataTest.viewThatNoLongerBindsFailsAloneAndCanBeReplaced`.
