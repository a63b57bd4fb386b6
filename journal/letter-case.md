# Letter case and character classes

**Problem.** Only ASCII letters had a case ([bug 4300](bugs/bug-4300-case-conversion-knew-only-ascii.md)). The reference is now
PostgreSQL 17's built-in `C.UTF-8`, whose source says what it is: simple case mappings, the properties Alphabetic, Uppercase, Lowercase and
White_Space, ASCII digits only, and symbols as punctuation. `ILIKE` compares lower cases. A regular expression replaces a literal by its
lower and upper case, so the title-case `ǅ` does not match itself. `initcap` uses the upper case, and not the title case.

## The Unicode version

PostgreSQL 17 has Unicode 15.1, and Java 25 has 16.0. A comparison of all code points gave these differences:

| Difference | Code points |
|---|---|
| Assigned in 16.0 | 5,185, in 47 ranges |
| Alphabetic since 16.0 | 33 |
| Older letters whose upper case is new | 2 |

| Option | Verdict |
|---|---|
| `Character` as it is | Differs in those 5,220 code points |
| ICU4J 74 | Not built. It is a large library, to be loaded by every worker. |
| `Character`, less the ranges above | Chosen. `UnicodeTest` has PostgreSQL's digests for all code points, and fails under a JDK with a newer Unicode. |

## Speed

`upper` and `lower` convert a vector's ASCII letters eight bytes at a time, as before, and note whether any byte is not ASCII. A second
pass converts the other characters in place. Only a character that changes its length, such as `ı`, sends the batch through a loop over rows.
`LIKE` has code points as tokens, and decodes only bytes above 127.

These are nanoseconds for a row of 10 to 50 random characters, in batches of 2,048, as the range of three alternating runs on a shared machine.
In the second text, one character in 21 is `é` or `Ñ`.

| Expression | ASCII, before | ASCII, after | With accents, before (wrong) | With accents, after |
|---|---|---|---|---|
| `upper` | 0.6 to 0.8 | 0.6 to 0.7 | 0.7 to 0.8 | 15 to 26 |
| `initcap` | 127 to 133 | 92 to 103 | 218 to 224 | 321 to 435 |
| `ILIKE '%milk%'` | 25 to 28 | 23 to 24 | 30 to 32 | 43 to 60 |
| `ILIKE 'ab%'` | 8 to 12 | 9 to 11 | 11 to 13 | 13 to 15 |
| `LIKE '%a_c%'` | 25 to 35 | 24 to 32 | 21 to 25 | 42 to 46 |
| `~* 'mi[a-l]k'` | 51 to 62 | 51 to 57 | 158 to 171 | 171 to 181 |
| `regexp_replace` of `\m\w` | 114 to 119 | 118, 126 and 303 | 200 to 209 | 198 to 230 |

The 303 did not recur in three earlier runs of the same code, which took 125 to 147. A first `initcap`, by code points of a `String`, took 210 on ASCII.

## What else assumed ASCII

- No domain, page bound or estimate is derived from these functions, and the dictionary path calls the same kernels.
- The lazy DFA of regular expressions already left text with other bytes to the NFA. Word boundaries read UTF-16 units, and now read code points.
- `regclass` and its relatives folded names with `lower`. They use `COLLATE "C"`, which was ignored and now selects the ASCII variant of a function.
- The result cache does not survive a restart. The states of materialized views do, so their version was raised. That makes every view's next
  refresh full. Raising it only for plans with these functions would leave a list of them in the fingerprint for good.

## The differential tests

They keep PostgreSQL 15, which the rest of the manual follows, and give it the C library's `C.UTF-8` as `LC_CTYPE`. It agrees with version 17
on the generated letters, and on `letter-case.sql`, which was run on both.
