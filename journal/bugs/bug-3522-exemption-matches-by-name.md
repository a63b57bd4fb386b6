# Bug 3522: `trivet allow-login` matched by name

**Found by** an independent tester (a model). The fix of [bug 510](bug-510-replaced-coordinator-votes.md) caused it, and no release has it.

**Symptom.** The command accepted a misspelled user. A user who was dropped and created again inherited the exemption.

**Cause.** It only wrote a file with the name.

**Fix.** It asks the local coordinator for the user's id, which needs neither a lease nor a current quorum, and the exemption holds only for that id. An unknown name is an error, and so is
`--minutes 0` for a name that had no exemption.

**Test.** `ReplacedPairTest.exemptionDoesNotPassToALaterUserOfTheName`.

**Cost.** The coordinator must run, and the command reads the cluster secret.
