# Bug 4450: a collation passed through numbers and Booleans

**Found by** a comparison with PostgreSQL 17 (by a model that did not write the code). No release has it.

**Symptom.** `upper(left(word, strpos(word COLLATE "C", 'o')))` gave `JALAPEñO`, and PostgreSQL gives `JALAPEÑO`.

**Cause.** The parser gave every expression the collation of its operands. In PostgreSQL only a string has one.

**Fix.** `Collations` stops at an operator, a cast or a function whose result cannot be a string.

**Test.** `letter-case.sql`.
