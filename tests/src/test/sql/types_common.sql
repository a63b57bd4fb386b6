-- Arguments, arrays and lists take their common type first.
CREATE TABLE typed (id int, state varchar(2), code char(3), long_code char(5), note text, ratio real, day date, price numeric(4,2));
INSERT INTO typed VALUES (1, 'a ', 'a', 'a', 'a ', 0.1, '2024-01-01', 1.5), (2, 'NY', NULL, 'bc', 'bc', 0.2, '2024-01-02', NULL), (3, NULL, 'abc', NULL, NULL, NULL, NULL, 2), (4, 'x', NULL, NULL, 'x', 1, NULL, 3);
SELECT id, lag(state, 1, 'none') OVER w, lag(code, 1, 'missing') OVER w, lead(id, 1, 0.5) OVER w, lag(price, 1, 123.456) OVER w, lag(id, 1, 5000000000) OVER w, lag(day, 1, TIMESTAMP '2020-01-01 12:00') OVER w, lag(NULL, 1, id) OVER w FROM typed WINDOW w AS (ORDER BY id) ORDER BY id;
--> 1|none|missing|2|123.456|5000000000|2020-01-01 12:00:00|1
--> 2|a |a  |3|1.50|1|2024-01-01 00:00:00|NULL
--> 3|NY|NULL|4|NULL|2|2024-01-02 00:00:00|NULL
--> 4|NULL|abc|0.5|2.00|3|NULL|NULL
SELECT lag(note, 1, 0) OVER () FROM typed;
--> ERROR 42883: function lag(text, integer, integer) does not exist
SELECT id, ratio = ANY (ARRAY[0.1, 0.2]), ratio <> ALL (ARRAY[0.1, 1]), ratio = ANY ('{0.1,0.2}'), ratio = ANY (ARRAY[0.1, 0.2::real]), ratio IN (0.1, 0.2), ratio IN (0.1), ratio IN (0.1, 0.2, id::float8) FROM typed ORDER BY id;
--> 1|f|t|t|t|t|f|t
--> 2|f|t|t|t|t|f|t
--> 3|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 4|f|f|f|f|f|f|f
SELECT id, id IN ('1.0', 2.5), id = ANY (ARRAY['1.0', 2.5]), code IN ('a '::text, 'b'), code = ANY (ARRAY['a ']), code = ANY ('{"a "}'), state IN ('a'::char(3), 'b'), id = ANY (ARRAY['1', 2.4]::int[]) FROM typed ORDER BY id;
--> 1|t|t|t|f|t|f|t
--> 2|f|f|NULL|NULL|NULL|f|t
--> 3|f|f|f|f|f|NULL|f
--> 4|f|f|NULL|NULL|NULL|f|f
SELECT id FROM typed WHERE id = ANY (ARRAY[1, DATE '2024-01-01']);
--> ERROR 42804: ARRAY types integer and date cannot be matched
SELECT 0.1 UNION ALL SELECT 2::real UNION ALL SELECT 3::float8 ORDER BY 1;
--> 0.10000000149011612
--> 2
--> 3
-- A char without a length keeps each value's padding, which comparisons ignore.
SELECT id, coalesce(code, 'x') LIKE 'a', coalesce(code, 'x') LIKE 'a__', concat(coalesce(code, long_code, 'x '), '.'), coalesce(code, 'x ') || '.', octet_length(coalesce(code, long_code)), length(coalesce(code, long_code)), upper(coalesce(code, 'x ')) || '.' FROM typed ORDER BY id;
--> 1|f|t|a  .|a.|3|1|A.
--> 2|f|f|bc   .|x.|5|2|X.
--> 3|f|t|abc.|abc.|3|3|ABC.
--> 4|f|f|x .|x.|NULL|NULL|X.
SELECT coalesce(code, long_code), CASE WHEN id = 1 THEN note ELSE code END, greatest(code, long_code), 'a  '::bpchar, id FROM typed ORDER BY id;
--> a  |a |a  |a  |1
--> bc   |NULL|bc   |a  |2
--> abc|abc|abc|a  |3
--> NULL|NULL|NULL|a  |4
SELECT id, coalesce(code, 'x ') = 'a', coalesce(code, 'x ') = long_code, coalesce(code, 'x ') = state, coalesce(code, 'x ') = note, coalesce(code, 'x ') IN ('x', 'a '), coalesce(code, 'x') > 'a' FROM typed ORDER BY id;
--> 1|t|t|t|f|t|f
--> 2|f|f|f|f|t|t
--> 3|f|NULL|NULL|NULL|f|t
--> 4|f|NULL|t|t|t|t
SELECT x::text, count(*) FROM (SELECT code x FROM typed UNION ALL SELECT long_code FROM typed) s GROUP BY x ORDER BY x;
--> a|2
--> abc|1
--> bc|1
--> NULL|4
SELECT x, id FROM (SELECT code x, id FROM typed UNION ALL SELECT long_code, -id FROM typed) s ORDER BY x, id;
--> a    |-1
--> a  |1
--> abc|3
--> bc   |-2
--> NULL|-4
--> NULL|-3
--> NULL|2
--> NULL|4
SELECT x::text FROM (SELECT code x FROM typed INTERSECT SELECT long_code FROM typed) s ORDER BY 1;
--> a
--> NULL
SELECT a.id, b.id FROM typed a JOIN typed b ON coalesce(a.code, 'bc') = coalesce(b.long_code, 'y') ORDER BY 1, 2;
--> 1|1
--> 2|2
--> 4|2
SELECT nullif(code, note), nullif(code, 'b'), nullif(state, 'NY'::char(4)) || '.', pg_typeof(nullif(state, 'b')), id FROM typed ORDER BY id;
--> a|a  |a.|text|1
--> NULL|NULL|NULL|text|2
--> abc|abc|NULL|text|3
--> NULL|NULL|x.|text|4
CREATE TABLE typed_copy AS SELECT id, state, first_value(state) OVER (ORDER BY id) first_state, max(code) OVER () max_code, coalesce(code, 'x') filled FROM typed;
INSERT INTO typed_copy VALUES (5, 'b', 'longer', 'longer ', 'a');
SELECT first_state, max_code, filled, id FROM typed_copy WHERE filled = 'a' ORDER BY id;
--> a |abc|a  |1
--> longer|longer |a|5
SELECT count(DISTINCT filled) FROM typed_copy;
--> 3
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'typed_copy'::regclass AND attnum > 0 ORDER BY attnum;
--> id|integer
--> state|character varying(2)
--> first_state|character varying
--> max_code|bpchar
--> filled|bpchar
SELECT count(*), pg_typeof(max(x)), 1 = ANY (NULL::int[]) FROM unnest(NULL::bigint[]) x;
--> 0|bigint|NULL
CREATE TABLE typed_elements AS SELECT x, +price signed FROM typed, unnest('{1}'::numeric(2,1)[]) x WHERE id = 1;
INSERT INTO typed_elements VALUES (0.149, 0.149);
SELECT * FROM typed_elements ORDER BY x;
--> 0.149|0.149
--> 1.0|1.50
SELECT nullif(16777217, ratio) FROM typed WHERE id = 1;
--> 16777217

-- The first two operands resolve to text before the third is seen.
SELECT 'no' UNION ALL SELECT NULL UNION ALL SELECT false;
--> ERROR 42804: UNION types text and boolean cannot be matched
SELECT 0 <> ANY ('{0.1,2.5}'::decimal(2,2)[]);
--> ERROR 22003: numeric field overflow
CREATE TABLE coalesced AS SELECT coalesce('1'::decimal(9,2), NULL) AS x, coalesce(NULL, 'a'::char(3)) AS y;
INSERT INTO coalesced VALUES (0.149, 'b');
SELECT x, y || '|', y LIKE '_' FROM coalesced ORDER BY x;
--> 0.15|b||f
--> 1.00|a||f
