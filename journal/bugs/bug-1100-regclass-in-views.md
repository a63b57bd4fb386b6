# Bug 1100: a view's regclass literal followed the reader's search path

**Symptom.** A view with `WHERE oid = 't'::regclass`, created with `search_path = a`, described `b.t` to a reader whose path was `b`.

**Cause.** A view is stored as text with the ids of its relations. Only the names in FROM clauses were recorded.

**Fix.** `RegclassLiterals` records a literal as the same kind of dependency, and replaces it with that relation's OID when the view
is read. As in PostgreSQL, the view then follows a rename, its reader needs no `USAGE` on the relation's schema, and dropping the relation needs
`CASCADE`. A view of an earlier catalog format has no such dependency, and resolves the name in `public`.

Writing the schema into the stored text would have been shorter, but a rename could then make the literal denote another relation.

**Test.** `schemas.txt` in `SessionScriptTest`, which also runs on PostgreSQL.
