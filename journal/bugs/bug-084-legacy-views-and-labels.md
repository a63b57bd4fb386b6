# Bug 84: views and labels of 7026cb3 lack the evidence for another answer

The [entry of bug 84](bug-084-rolled-back-catalog-answers.md) left both open. This one checks whether any rule can fix them.

**Views.** Let `reader` be `SELECT (SELECT b FROM base) FROM (SELECT 3 AS b) o`, and let a replacement add `2 AS b` to
`base`. If `reader` was created first, PostgreSQL answers 3; if last, 2. A snapshot of format 2 stores a view's name, text,
column names and dependencies, and no version. So both orders give the same snapshot, and any rule is wrong for one. The same
holds for a `NATURAL JOIN`, and for a `*` under a column list ([bug 560](bug-560-old-view-swaps-columns.md)).

The claim that evidence never exists is too strong. Two kinds sometimes do, and neither is used:

| Evidence | Why it is not used |
|---|---|
| 7026cb3 took a snapshot only every 512 entries, so its log may still have the replacement. | Each coordinator takes its own snapshots. One would replay the entry and another would not, and the same view would answer differently on the two. |
| A view was valid when it was created, so an ambiguous name (42702) proves that a column was added later. | It does not say how many were, or to which of two views. A guess would replace an error by a possibly wrong answer. |

A view therefore keeps the answer that 7026cb3 gave.

**Labels.** A snapshot of format 2 has a label's first load, and the last 1,000 loads. Take a transaction that loads
`orders` and `items` under one label, and another execution in which a concurrent session loads `items` without it. After
1,000 more loads, the snapshots name the same tables for the label. A later load of `items` under that label is a retry in
the first, and new rows in the second. Skipping it loses rows in the second, and storing it doubles them in the first.
Only a refusal is right in both, so it gives 42710 with a message that explains both readings. While the loads are among the
last 1,000, they decide.

**Test.** `LegacyViewTest` and `EarlierReleaseLabelTest` assert the behavior that `docs/operations.md` states. The first also
shows that both orders give equal views.
