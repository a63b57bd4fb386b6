-- Letter case and character classes. UnicodeTest covers every code point.
CREATE TABLE words (id integer, word text, code char(8));
INSERT INTO words VALUES (1, 'Jalapeño', 'Ñu'), (2, 'ÉCLAIR au café', 'É'), (3, 'straße', NULL), (4, 'ΟΔΥΣΣΕΎΣ ς', 'Σ'), (5,
  NULL, 'a'), (6, 'plain ASCII text', ''), (7, '𐐨𐐀 日本', 'я');
SELECT id, upper(word), lower(word), initcap(word), upper(code), lower(code) FROM words ORDER BY id;
--> 1|JALAPEÑO|jalapeño|Jalapeño|ÑU|ñu
--> 2|ÉCLAIR AU CAFÉ|éclair au café|Éclair Au Café|É|é
--> 3|STRAßE|straße|Straße|NULL|NULL
--> 4|ΟΔΥΣΣΕΎΣ Σ|οδυσσεύσ ς|Οδυσσεύσ Σ|Σ|σ
--> 5|NULL|NULL|NULL|A|a
--> 6|PLAIN ASCII TEXT|plain ascii text|Plain Ascii Text||
--> 7|𐐀𐐀 日本|𐐨𐐨 日本|𐐀𐐨 日本|Я|я
SELECT id, word ILIKE '%éclair%', word ILIKE 'JALAPE_O', word NOT ILIKE '%Ñ%', word ILIKE '%σσ%', word ILIKE '𐐀𐐨%',
  word LIKE '%é', code ILIKE 'ñU %' FROM words ORDER BY id;
--> 1|f|t|f|f|f|f|t
--> 2|t|f|t|f|f|t|f
--> 3|f|f|t|f|f|f|NULL
--> 4|f|f|t|t|f|f|f
--> 5|NULL|NULL|NULL|NULL|NULL|NULL|f
--> 6|f|f|t|f|f|f|f
--> 7|f|f|t|f|t|f|f
SELECT id, word ~* 'CAFÉ$', word !~* '[à-ñ]', word ~ '^\w+$', word ~ '^[[:upper:]]+\M', word SIMILAR TO '[[:alpha:] ]+',
  regexp_replace(word, '\m\w', '*', 'g'), regexp_count(word, '[^[:lower:]\s]') FROM words ORDER BY id;
--> 1|f|f|t|f|t|*alapeño|1
--> 2|t|f|f|t|t|*CLAIR *u *afé|6
--> 3|f|t|t|f|t|*traße|0
--> 4|f|t|f|t|t|*ΔΥΣΣΕΎΣ *|8
--> 5|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 6|f|t|f|f|t|*lain *SCII *ext|5
--> 7|f|t|f|f|t|*𐐀 *本|3

-- These change their length in UTF-8.
INSERT INTO words VALUES (8, 'ıſ Ⱥⱥ İK end', 'ɐ');
SELECT id, upper(word), lower(word), octet_length(upper(word)), upper(code) FROM words ORDER BY id;
--> 1|JALAPEÑO|jalapeño|9|ÑU
--> 2|ÉCLAIR AU CAFÉ|éclair au café|16|É
--> 3|STRAßE|straße|7|NULL
--> 4|ΟΔΥΣΣΕΎΣ Σ|οδυσσεύσ ς|19|Σ
--> 5|NULL|NULL|NULL|A
--> 6|PLAIN ASCII TEXT|plain ascii text|16|
--> 7|𐐀𐐀 日本|𐐨𐐨 日本|15|Я
--> 8|IS ȺȺ İK END|ıſ ⱥⱥ ik end|15|Ɐ
SELECT id FROM words WHERE word ILIKE '%ik%' OR word ILIKE ANY (ARRAY['%ÑO', 'x']) ORDER BY id;
--> 1
--> 8
SELECT lower(word),
  count(*) FROM (SELECT word FROM words UNION ALL SELECT upper(word) FROM words) w WHERE lower(word) > 'j' GROUP BY 1 ORDER BY 1;
--> jalapeño|2
--> plain ascii text|2
--> straße|2
--> éclair au café|2
--> ıſ ⱥⱥ ik end|1
--> οδυσσεύσ ς|1
--> οδυσσεύσ σ|1
--> 𐐨𐐨 日本|2
SELECT 'aÉb' ILIKE 'AéÉb' ESCAPE 'é', 'é' ILIKE 'É' ESCAPE 'é', 'é' ~ '\é', 'aéb' ~ 'a\yé', 'É' ~* '[^é]', 'é' ~ '[^\W]',
  'É' ~ '(?i)é';
--> t|t|t|f|f|t|t

-- The collation C knows only ASCII. It applies to the calls that enclose it.
SELECT upper(word COLLATE "C"), lower('É' || trim(word COLLATE "POSIX")), (upper(word) COLLATE "C"), initcap(word COLLATE "C"),
  upper(word COLLATE "default") FROM words WHERE id < 3 ORDER BY id;
--> JALAPEñO|Éjalapeño|JALAPEÑO|JalapeñO|JALAPEÑO
--> ÉCLAIR AU CAFé|ÉÉclair au café|ÉCLAIR AU CAFÉ|ÉClair Au Café|ÉCLAIR AU CAFÉ
SELECT word COLLATE "C" ILIKE 'éclair%', word NOT ILIKE 'éclair%' COLLATE "C", word COLLATE "C" ILIKE 'Éclair%',
  word COLLATE "C" ~* 'é$', word COLLATE "C" !~* 'É$', word COLLATE "C" ILIKE ANY (ARRAY['é%']),
  substring(word COLLATE "C" FROM '\w+'), substring(word COLLATE "C" FROM 1 FOR 2) FROM words WHERE id = 2;
--> f|t|t|t|t|f|CLAIR|ÉC
SELECT upper FROM (SELECT upper('é' COLLATE "C")) t;
--> é

-- Only a string has a collation, so a number or a Boolean passes none on.
SELECT upper(left(word, strpos(word COLLATE "C", 'o'))), upper(word || length(word COLLATE "C")), upper(word || (word COLLATE "C" < 'a')),
  upper(left(word, ('7' COLLATE "C")::integer)), upper(word || (word COLLATE "C" ILIKE ANY (ARRAY['é%']))),
  upper(word || (substring(word COLLATE "C" FROM '\w+') IS NULL)) FROM words WHERE id = 1;
--> JALAPEÑO|JALAPEÑO8|JALAPEÑOTRUE|JALAPEÑ|JALAPEÑOFALSE|JALAPEÑOFALSE
SELECT upper('é' || count(word COLLATE "C")), upper(max(word COLLATE "C")), upper(greatest(min(word) COLLATE "C", 'A')::varchar(7)),
  upper(coalesce(min(word) COLLATE "C", '')::name) FROM words WHERE id = 1;
--> É1|JALAPEñO|JALAPEñ|JALAPEñO

-- Identifiers fold only their ASCII letters.
CREATE TABLE CAFÉS (Éa integer);
SELECT "Éa" FROM "cafÉs";
SELECT to_regclass(name)::text FROM (VALUES ('CAFÉS'), ('cafés')) v (name) ORDER BY name;
--> "cafÉs"
--> NULL
