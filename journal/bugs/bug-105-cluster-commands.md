# Bug 105: printed passwords, and fault injection on real hosts

**Found by** a model-labelled review of the documents.

**Symptom.** `cluster up` and `status` printed the administrator's password. Nodes of `cluster init` obeyed injected
faults.

**Cause.** Both used the settings of a local test cluster.

**Fix.** Only `status --json`, which programs log in with, has the password. `init` needs `--fault-injection`. Both
changes have an upgrade step.

**Test.** `ClusterCommandTest.onlyTheJsonStatusHasThePassword`, which fails without the fix, and
`MultiHostClusterTest.nodesObeyFaultsOnlyOnRequest`.
