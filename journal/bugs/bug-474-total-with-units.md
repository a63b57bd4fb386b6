# Bug 474: a total row with a currency or percent sign was loaded

**Found by** the clients tester (a model), as a lead.

**Symptom.** `Total,20,100%`, `Total,$25` and an indented `Total` became rows.

**Cause.** `ReportRowGuard` accepted only plain numbers, and no blank before the label.

**Fix.** It accepts these forms.

**Test.** Two cases of `AmbiguousTextTest.refusesText` fail without the fix.
