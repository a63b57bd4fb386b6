# Bug 2482: an endpoint with its default port failed every signature

**Found by.** A lead from independent testers, which are models.

**Symptom.** Found by reading: `https://host:443` gives `SignatureDoesNotMatch`.

**Cause.** The library signs `host:443`, and the JDK sends `Host: host`.

**Fix.** `S3Client` removes a default port first.

**Test.** `S3ClientTest`.

**Cost.** None.
