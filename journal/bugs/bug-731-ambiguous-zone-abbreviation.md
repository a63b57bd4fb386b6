# Bug 731: `IST` and `CST` loaded as the times of Israel and Chicago

**Found by** the clients tester (a model). 259d100 has it too.

**Symptom.** Times that `%Z` wrote in India and China were stored 3.5 and 14 hours late.

**Cause.** The loader passed the abbreviation to the SQL parser, which takes PostgreSQL's meaning.

**Fix.** It refuses the four abbreviations that the time zone database gives to several current offsets.

**Cost.** American files with `CST`, `CDT` or `PST` need an offset, a zone's name or `COPY`.

**Test.** `AmbiguousValueTest.refusesAnAbbreviationOfSeveralZones` fails without the fix. The tester's script passes.
