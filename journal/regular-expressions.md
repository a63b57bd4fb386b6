# Regular expressions

## Problem

`regexp_replace('Mrs Smith', '(Mr|Mrs)(.*)', '\1')` returned `Mr`; PostgreSQL returns `Mrs`. In longest-match
mode RE2/J finds the right whole match, but assigns groups as a backtracking matcher would. PostgreSQL gives
each subexpression one preference, longest or shortest, and lets earlier ones choose first. RE2/J also
folded the case of non-ASCII letters, and has other escapes.

## Options

| Option | Result |
|---|---|
| Keep RE2/J, and refuse patterns whose groups could differ | Not built: a safe test refuses most patterns with both an alternation and a group. |
| Keep RE2/J for the whole match, and assign groups separately | Not built: that needs a parser and an automaton anyway, and RE2/J has no shortest-match mode. |
| One Thompson NFA, simulated in both directions | Chosen. |

To split a concatenation, one forward pass finds where the left part can end, and one backward pass finds
where the rest can start. Iterations are split in the same way, one at a time, so `(a|a*b)*` is quadratic.

Milliseconds for 1,000,000 MD5 texts on three workers: the range of four alternating runs on a busy machine,
including the new code's first, cold run.

| Expression | RE2/J | NFA |
|---|---|---|
| `~ 'abc'` | 68 to 116 | 108 to 344 |
| `~ '^ab'` | 71 to 74 | 80 to 113 |
| `~ '[a-c]+[0-9]{3}f'` | 321 to 422 | 219 to 264 |
| `regexp_replace` of `([a-f]+)([0-9]+)`, global | 1,234 to 1,756 | 882 to 1,191 |

Literal patterns became slower: the NFA skips to a possible first character, not to a whole prefix. A
prefix search would have helped only literals, so a lazy DFA now decides whether ASCII text has a match, without
decoding it. Its states include the class of the previous character, which covers every assertion. Other text, and
a pattern that needs over 128 states, go to the NFA. Nanoseconds for 16 characters, as the best batch of one run on a
busy machine:

| Expression | RE2/J | NFA | DFA first |
|---|---|---|---|
| `~ 'ABC'` | 155 | 121 | 34 |
| `~ '^AB'` | 84 | 83 | 34 |
| `~ '[0-9]{3}A.*F$'` | 785 | 720 | 35 |
| `regexp_replace` of `ABC`, which is rare | 107 | 173 | 92 |
| `regexp_substr` of `[0-9]+`, which always matches | 257 | 264 | 275 |

## What failed

The first backward pass stopped at the state that it was asked about. Inside a loop that state lies on a
cycle, so offsets before the last iteration were lost: 20 of 3,000 random patterns failed or differed from
PostgreSQL 15. The pass now stops at the fragment's entry. After that, no value differed in 32,000 random
statements.
