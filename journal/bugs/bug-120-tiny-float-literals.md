# Bug 120: a tiny floating-point literal was refused, and a two-digit year BC was expanded

**Found by** the SQL and clients tester (a model), as two leads.

**Symptom.** `1e-300::float8` failed, as did an `INSERT` of such a value from psycopg2. `date '01/02/44 BC'` was in 2044
BC.

**Cause.** Every literal first became a `numeric`, whose scale is at most 255. The year was expanded before the era was
read.

**Fix.** Such a literal stays text until its context gives it a type. A year BC is not expanded.

**Other leads.** The interval `1:30 1.5d` is 1 day 13:30, the sum of its fields, and `12:00 am-03` has the offset -03.
The tester saw PostgreSQL read both differently. They were left as they are.

**Test.** The last statements of `conversions.sql`.
