# Bug 2318: a true retry failed after a type change, and a skipped one had a false notice

**Found by** an independent tester (a model); these are the items on labels of the known fault K18.

**Symptom.** After `ALTER COLUMN TYPE`, a true labeled retry gave 42710. A skipped `trivet load` said that an absent
column "is loaded as NULL".

**Cause.** The hash covered the exact type and the physical value. The notice was sent on both paths of the loader.

**Fix.** `ValueHasher` gives a value the same hash in a wider type: among integers and decimals, from integers and
`real` to `double precision`, among strings, and from `date` to `timestamp`. If the input parses to another value in the
new type (`0.1` as `double precision`, `1.50` as `numeric` without a scale, a number as text), nothing proves that the
rows are the same, and the retry still gives 42710. So does that of a label of ded4da57. Only a load that writes sends
the notice.

**Test.** `LabelChecksumTest.skipsOnlyARetryAfterATypeIsWidened` and
`LoaderLabelTest.distinguishesAnAbsentColumnFromNull`.

**Cost.** See [bug 2164](bug-2164-default-and-null.md).
