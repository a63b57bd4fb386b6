# Bug 303: `admin-password` lost its outer spaces

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** The nodes and the cluster commands read another password than `$(cat admin-password)` gives.

**Cause.** The file was stripped like the cluster secret.

**Fix.** Only final line terminators are removed.

**Cost.** If a cluster was created from a file with outer spaces, its password has none, and the file must lose them
too.

**Test.** `PasswordFileTest`.
