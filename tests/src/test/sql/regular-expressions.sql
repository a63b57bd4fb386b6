-- Which match a regular expression prefers, and how its groups divide that match.
CREATE TABLE patterns (id int, input text, pattern text);
INSERT INTO patterns VALUES (1, 'Mrs Smith', '(Mr|Mrs)(.*)'), (2, 'abcd', '(a|ab)(c|bcd)(d*)'),
  (3, 'XY1234Z', 'Y*?([0-9]{1,3})'), (4, 'abc01234xyz', '(.*?)(\d+)(.*)'),
  (5, 'abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}'), (6, 'a <b> <c>', '\s*<(.*?)>'),
  (7, 'aaa', '(a*)+'), (8, 'aaa', '(a*)*'), (9, 'aaa', '(a*?)*'), (10, 'ab', '((a)|(b))*'),
  (11, 'aaaa', '(a{1,2}?){0,3}'), (12, '*ab', '[*?](a|ab)'), (13, 'abab', 'a*(?:ab)?(b?.*)'),
  (14, 'é😀', '(x?)'), (15, 'one two', '\m(\w)(\w*)\M'), (16, 'abb', '(?:(a|ab)b?)*');

SELECT id, regexp_replace(input, pattern, '<\1,\2,\3>', 'g'), substring(input FROM pattern),
  regexp_substr(input, pattern), regexp_count(input, pattern) FROM patterns ORDER BY id;
--> 1|<Mrs, Smith,>|Mrs|Mrs Smith|1
--> 2|<ab,c,d>|ab|abcd|1
--> 3|X<1,,><2,,><3,,><4,,>Z|1|Y1|4
--> 4|<abc,0,><,1,><,2,><,3,><,4,>xyz|abc|abc0|5
--> 5|<abc,01234,xyz>|abc|abc01234xyz|1
--> 6|a<b> <c,,>|b> <c| <b> <c>|1
--> 7|<,,><,,>||aaa|2
--> 8|<aaa,,><,,>|aaa|aaa|2
--> 9|<a,,><,,>|a|aaa|2
--> 10|<b,,b><,,>|b|ab|2
--> 11|<aa,,><,,>|aa|aaaa|2
--> 12|<ab,,>|ab|*ab|1
--> 13|<ab,,><,,>|ab|abab|2
--> 14|<,,>é<,,>😀<,,>|||3
--> 15|<o,ne,> <t,wo,>|o|one|2
--> 16|<ab,,><,,>|ab|abb|2

-- Options and syntax.
SELECT 'É' ~* 'é', 'A' ~* '[^a]', 'a' ~* '[[:upper:]]', E'\013' ~ '\s', 'A' ~ '(?i)a', 'a.c' ~ '***=a.c';
--> t|f|t|t|t|t
SELECT regexp_like(E'\n', '[^a]', 'n'), regexp_like(E'a\nb', '^b', 'w'), regexp_like(E'a\nb', '^b', 'p'),
  regexp_like('ab', 'a b # comment', 'x'), regexp_like('ab', 'a.', 'q'), 'é' ~ '\u00e9', 'ab' ~ '\x61b';
--> f|t|f|t|f|t|f
SELECT regexp_like('a', 'a', 'g');
--> ERROR 22023: regexp_like() does not support the "global" option
SELECT 'a' ~ 'a**';
--> ERROR 2201B: invalid regular expression: quantifier operand invalid
SELECT 'a' ~ '[b-a]';
--> ERROR 2201B: invalid regular expression: invalid character range
SELECT 'a' ~ '\q';
--> ERROR 2201B: invalid regular expression: invalid escape \ sequence
SELECT substring('foobar' FROM '%#"o_b#"%' FOR '#'), 'ab' SIMILAR TO 'a\"b\"', '_' SIMILAR TO '[[:alpha:]_]',
  '%' SIMILAR TO '[]%]';
--> oob|t|t|t

-- Neither the match nor its captures need backtracking.
SELECT repeat('a', 5000) ~ '(a|aa)*b', length(substring(repeat('a', 5000) FROM '^(a|aa)*$'));
--> f|2
