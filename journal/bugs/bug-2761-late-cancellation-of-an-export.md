# Bug 2761: an export that gave 57014 kept its files

**Found by.** An independent tester, which is a model.

**Symptom.** A timeout, cancellation or termination just at the end of an export gave a definite error, but its files and `_SUCCESS` stayed.

**Cause.** The fix of [bug 2005](bug-2005-canceled-export-publishes.md) decides after the export's last step. The statement can still be canceled while it sends its row
and commits.

**Fix.** From that decision until the request's next statement, such an error is 08007, as after a commit, and says that the files remain.
Ignoring the cancellation would also have made the commit of the transaction's other writes uncancelable.

**Test.** `ExportTest.cancellationAfterTheLastStepIsNoDefiniteError`. The tester's script accepts only 57014 or success. It passes once it also accepts 08007, and that version fails without the fix.

**Cost.** None.
