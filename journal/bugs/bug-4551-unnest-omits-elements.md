# Bug 4551: `unnest` of a catalog array omitted elements

**Symptom.** `unnest(rolconfig)` returned 32 rows for a role with 44 settings. In a statement that read `pg_catalog`, a computed array whose
alias ended in `options` was truncated too, and in `FROM` it lost its NULL elements.

**Cause.** Set-returning functions run over 32 positions, and accept a column by its name. Nothing compared the array's length with 32.
The form in `FROM` took a NULL element for the end of the array.

**Fix.** Both forms filter positions with `CatalogArrays.bindPositionFilter`, which raises 54000 for a longer array.

**Test.** `ArrayClientTest.expandsAllElementsOfACatalogArrayOrFails` and `expandsTheNullElementsOfACatalogArray`.
