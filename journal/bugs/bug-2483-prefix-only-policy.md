# Bug 2483: a load of a prefix failed under a policy for only its keys

**Found by.** A lead from independent testers, which are models.

**Symptom.** `trivet load t s3://bucket/day` failed with 403 if the policy allowed only `day/*`.

**Cause.** The loader first asks whether `day` is an object.

**Fix.** If that is denied and `day/` lists objects, it loads those.

**Test.** `S3PolicyTest`.

**Cost.** One more listing in that case.
