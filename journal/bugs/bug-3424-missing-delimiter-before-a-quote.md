# Bug 3424: a missing delimiter before a quote shifts text (not a bug)

**Found by** an independent tester (a model), in 6 of 272 damaged files of the Pollock benchmark.

**Symptom.** `$48.00"Throw Pillow, Wooden Paddles"` lacks a comma before its quote. The comma in the quotes restores the field count,
so `trivet load` stores `$48.00"Throw Pillow` and ` Wooden Paddles"` if both columns are text.

**Why it stays.** The loader documents that a quote inside an unquoted field is data. The valid line `2"x4 stud, 96"` has the same form: a digit,
a quote, text, a delimiter, text and a final quote. Only the meaning of the words differs, so a refusal would also hit files with inch marks.
PostgreSQL's `COPY` opens a quotation anywhere in a field. It refuses the damaged line, but also that valid one, and `5" nail,3"`.

[loading.md](../../docs/loading.md#delimited-text) now states this consequence of the rule.
