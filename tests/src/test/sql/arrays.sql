-- Arrays as values.
CREATE TABLE baskets (id int, store int, item text, code char(3), price numeric(6,2), total numeric(30,2), weight float8, sold timestamptz, age interval, tag uuid, list text) DISTRIBUTED BY (id);
INSERT INTO baskets VALUES
  (1, 1, 'tea', 'a', 1.50, 1e25, 0.0, '2024-01-01 10:00+00', '1 day', '00000000-0000-0000-0000-000000000001', '{1,2}'),
  (2, 1, 'a "b", c\', 'ab', -2.00, -5, '-0', '2024-07-01 10:00+00', '24 hours', '00000000-0000-0000-0000-000000000100', '{ 1 , 2 , NULL }'),
  (3, 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
  (4, 2, '', 'a', 1.50, 300, 'NaN', '1960-01-01 00:00+00', '-1 mon', 'ffffffff-0000-0000-0000-000000000001', '{}'),
  (5, NULL, 'null', 'b c', 300.25, -1e25, -1.5, '2024-01-01 10:00+00', '30 days', '01010101-0000-0000-0000-000000000001', '{-300,5}'),
  (6, -70000, 'té', 'ab', 0, 2, 1e300, NULL, '1 mon', NULL, '{"1",2}');

-- Constructors and text forms.
SELECT id, ARRAY[id, store], ARRAY[item, 'x'], ARRAY[code], ARRAY[price, id], ARRAY[total], ARRAY[weight], ARRAY[sold], ARRAY[age], ARRAY[tag], ARRAY[id > 2], ARRAY[sold::date], ARRAY[sold::time] FROM baskets;
--> 1|{1,1}|{tea,x}|{"a  "}|{1.50,1}|{10000000000000000000000000.00}|{0}|{"2024-01-01 10:00:00+00"}|{"1 day"}|{00000000-0000-0000-0000-000000000001}|{f}|{2024-01-01}|{10:00:00}
--> 2|{2,1}|{"a \"b\", c\\",x}|{"ab "}|{-2.00,2}|{-5.00}|{-0}|{"2024-07-01 10:00:00+00"}|{24:00:00}|{00000000-0000-0000-0000-000000000100}|{f}|{2024-07-01}|{10:00:00}
--> 3|{3,2}|{NULL,x}|{NULL}|{NULL,3}|{NULL}|{NULL}|{NULL}|{NULL}|{NULL}|{t}|{NULL}|{NULL}
--> 4|{4,2}|{"",x}|{"a  "}|{1.50,4}|{300.00}|{NaN}|{"1960-01-01 00:00:00+00"}|{"-1 mons"}|{ffffffff-0000-0000-0000-000000000001}|{t}|{1960-01-01}|{00:00:00}
--> 5|{5,NULL}|{"null",x}|{"b c"}|{300.25,5}|{-10000000000000000000000000.00}|{-1.5}|{"2024-01-01 10:00:00+00"}|{"30 days"}|{01010101-0000-0000-0000-000000000001}|{t}|{2024-01-01}|{10:00:00}
--> 6|{6,-70000}|{té,x}|{"ab "}|{0.00,6}|{2.00}|{1e+300}|{NULL}|{"1 mon"}|{NULL}|{t}|{NULL}|{NULL}
SELECT pg_typeof(ARRAY[id, 1::bigint]), pg_typeof(ARRAY[price]), pg_typeof(ARRAY['a']), pg_typeof(ARRAY[code]), pg_typeof(ARRAY[NULL]), pg_typeof(ARRAY[]::date[]), pg_typeof(NULL::varchar(2) ARRAY) FROM baskets WHERE id = 1;
--> bigint[]|numeric[]|text[]|character[]|text[]|date[]|character varying[]
SELECT ARRAY[]::int[], ARRAY[NULL], ARRAY['1', 2.4]::int[], ARRAY[-9223372036854775808, -257, -256, -1, 0, 255, 256, 9223372036854775807], ARRAY[chr(1) || chr(2), E'a\tb', '{'];
--> {}|{NULL}|{1,2}|{-9223372036854775808,-257,-256,-1,0,255,256,9223372036854775807}|{,"a	b","{"}
SELECT ' { a b , "c\"" ,\N\U\L\L, nUlL, "null", d\ , "" } '::text[], '{abc,d}'::varchar(2)[], '{a,abcd}'::char(3)[], '{1.005,2}'::numeric(4,2)[], '{1.0,2.50}'::numeric[], '{yes,0}'::bool[];
--> {"a b","c\"","NULL",NULL,"null","d ",""}|{ab,d}|{"a  ",abc}|{1.01,2.00}|{1.0,2.50}|{t,f}
SELECT ARRAY[];
--> ERROR 42P18: cannot determine type of empty array
SELECT ARRAY[1, true];
--> ERROR 42804: ARRAY types integer and boolean cannot be matched
SELECT '{1,2'::int[];
--> ERROR 22P02: malformed array literal: "{1,2"
SELECT '{1,,2}'::int[];
--> ERROR 22P02: malformed array literal: "{1,,2}"
SELECT '{"1"2}'::int[];
--> ERROR 22P02: malformed array literal: "{"1"2}"
SELECT '{1} x'::int[];
--> ERROR 22P02: malformed array literal: "{1} x"
SELECT '1'::int[];
--> ERROR 22P02: malformed array literal: "1"
SELECT '{a"b"}'::text[];
--> ERROR 22P02: malformed array literal: "{a"b"}"
SELECT '{x}'::int[];
--> ERROR 22P02: invalid input syntax for type integer: "x"
SELECT '{70000}'::smallint[];
--> ERROR 22003: value "70000" is out of range for type smallint

-- Casts.
SELECT id, list::int[], list::int[]::numeric(5,1)[], list::int[]::text[], list::int[]::bool[], list::float8[]::bigint[], list::int[]::text, list::text[]::char(2)[], list::int[]::varchar(3) FROM baskets;
--> 1|{1,2}|{1.0,2.0}|{1,2}|{t,t}|{1,2}|{1,2}|{"1 ","2 "}|{1,
--> 2|{1,2,NULL}|{1.0,2.0,NULL}|{1,2,NULL}|{t,t,NULL}|{1,2,NULL}|{1,2,NULL}|{"1 ","2 ",NULL}|{1,
--> 3|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 4|{}|{}|{}|{}|{}|{}|{}|{}
--> 5|{-300,5}|{-300.0,5.0}|{-300,5}|{t,t}|{-300,5}|{-300,5}|{-3,"5 "}|{-3
--> 6|{1,2}|{1.0,2.0}|{1,2}|{t,t}|{1,2}|{1,2}|{"1 ","2 "}|{1,
SELECT list::int[]::numeric(2,0)[] FROM baskets;
--> ERROR 22003: numeric field overflow
SELECT item::int[] FROM baskets WHERE id = 1;
--> ERROR 22P02: malformed array literal: "tea"
SELECT ARRAY[id]::text::int[]::date[] FROM baskets;
--> ERROR 42846: cannot cast type integer[] to date[]
SELECT ARRAY[1]::int;
--> ERROR 42846: cannot cast type integer[] to integer
SELECT ARRAY[1]::regclass;
--> ERROR 42846: cannot cast type integer[] to regclass
SELECT id::int[] FROM baskets;
--> ERROR 42846: cannot cast type integer to integer[]
SELECT id, concat(ARRAY[item], '!'), format('%s %L', ARRAY[id], ARRAY[item]), ARRAY[id] IS NULL, list::int[] IS NULL FROM baskets;
--> 1|{tea}!|{1} '{tea}'|f|f
--> 2|{"a \"b\", c\\"}!|{2} E'{"a \\"b\\", c\\\\"}'|f|f
--> 3|{NULL}!|{3} '{NULL}'|f|t
--> 4|{""}!|{4} '{""}'|f|f
--> 5|{"null"}!|{5} '{"null"}'|f|f
--> 6|{té}!|{6} '{té}'|f|f
SET TIME ZONE 'Europe/Paris';
SELECT a, a::text, a::timestamp[], a::date[]::timestamptz[], a::text[], replace(a::text, '+', '-')::timestamptz[], array_to_string(a, ';'), TIMESTAMP '2024-01-01 11:00' = ANY (a), ('{2024-01-0' || n || '}')::timestamptz[]
FROM (SELECT array_agg(sold ORDER BY id) a, count(*) n FROM baskets GROUP BY store) x;
--> {"2024-01-01 11:00:00+01","2024-07-01 12:00:00+02"}|{"2024-01-01 11:00:00+01","2024-07-01 12:00:00+02"}|{"2024-01-01 11:00:00","2024-07-01 12:00:00"}|{"2024-01-01 00:00:00+01","2024-07-01 00:00:00+02"}|{"2024-01-01 11:00:00+01","2024-07-01 12:00:00+02"}|{"2024-01-01 13:00:00+01","2024-07-01 16:00:00+02"}|2024-01-01 11:00:00+01;2024-07-01 12:00:00+02|t|{"2024-01-02 00:00:00+01"}
--> {"2024-01-01 11:00:00+01"}|{"2024-01-01 11:00:00+01"}|{"2024-01-01 11:00:00"}|{"2024-01-01 00:00:00+01"}|{"2024-01-01 11:00:00+01"}|{"2024-01-01 13:00:00+01"}|2024-01-01 11:00:00+01|t|{"2024-01-01 00:00:00+01"}
--> {NULL,"1960-01-01 01:00:00+01"}|{NULL,"1960-01-01 01:00:00+01"}|{NULL,"1960-01-01 01:00:00"}|{NULL,"1960-01-01 00:00:00+01"}|{NULL,"1960-01-01 01:00:00+01"}|{NULL,"1960-01-01 03:00:00+01"}|1960-01-01 01:00:00+01|NULL|{"2024-01-02 00:00:00+01"}
--> {NULL}|{NULL}|{NULL}|{NULL}|{NULL}|{NULL}||NULL|{"2024-01-01 00:00:00+01"}
SET TIME ZONE 'UTC';

-- Subscripts and functions.
SELECT id, a[1], a[id], a[0], a[-2147483648], a[NULL], a[1.6], a['2'], cardinality(a), array_length(a, 1), array_length(a, 2), array_lower(a, 1), array_upper(a, 1), array_ndims(a) FROM (SELECT id, list::int[] a FROM baskets) x;
--> 1|1|1|NULL|NULL|NULL|2|2|2|2|NULL|1|2|1
--> 2|1|2|NULL|NULL|NULL|2|2|3|3|NULL|1|3|1
--> 3|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 4|NULL|NULL|NULL|NULL|NULL|NULL|NULL|0|NULL|NULL|NULL|NULL|NULL
--> 5|-300|NULL|NULL|NULL|NULL|5|5|2|2|NULL|1|2|1
--> 6|1|NULL|NULL|NULL|NULL|2|2|2|2|NULL|1|2|1
SELECT (ARRAY[item, code, 'z'])[store], (ARRAY[tag, tag])[2], (ARRAY[total, price])[2] + 1 FROM baskets;
--> NULL|01010101-0000-0000-0000-000000000001|301.25
--> NULL|NULL|1.00
--> NULL|NULL|NULL
--> a "b", c\|00000000-0000-0000-0000-000000000100|-1.00
--> a|ffffffff-0000-0000-0000-000000000001|2.50
--> tea|00000000-0000-0000-0000-000000000001|2.50
SELECT id[1] FROM baskets;
--> ERROR 42804: cannot subscript type integer because it does not support subscripting
SELECT (ARRAY[1])[true];
--> ERROR 42804: array subscript must have type integer
SELECT cardinality('{1}');
--> ERROR 42804: could not determine polymorphic type because input has type unknown
SELECT cardinality(1);
--> ERROR 42883: function cardinality(integer) does not exist
SELECT id, a || id, price || a, a || a, a || '{7}', a || NULL, array_append(a, NULL), array_prepend(0, a), array_cat(NULL, a), array_remove(a, 1), array_remove(a, NULL), array_position(a, 2), array_position(a, NULL) FROM (SELECT id, price, list::int[] a FROM baskets) x;
--> 1|{1,2,1}|{1.50,1,2}|{1,2,1,2}|{1,2,7}|{1,2}|{1,2,NULL}|{0,1,2}|{1,2}|{2}|{1,2}|2|NULL
--> 2|{1,2,NULL,2}|{-2.00,1,2,NULL}|{1,2,NULL,1,2,NULL}|{1,2,NULL,7}|{1,2,NULL}|{1,2,NULL,NULL}|{0,1,2,NULL}|{1,2,NULL}|{2,NULL}|{1,2}|2|3
--> 3|{3}|{NULL}|NULL|{7}|NULL|{NULL}|{0}|NULL|NULL|NULL|NULL|NULL
--> 4|{4}|{1.50}|{}|{7}|{}|{NULL}|{0}|{}|{}|{}|NULL|NULL
--> 5|{-300,5,5}|{300.25,-300,5}|{-300,5,-300,5}|{-300,5,7}|{-300,5}|{-300,5,NULL}|{0,-300,5}|{-300,5}|{-300,5}|{-300,5}|NULL|NULL
--> 6|{1,2,6}|{0.00,1,2}|{1,2,1,2}|{1,2,7}|{1,2}|{1,2,NULL}|{0,1,2}|{1,2}|{2}|{1,2}|2|NULL
SELECT ARRAY['a'] || item, array_position(ARRAY[1.0, 1.5], price), array_remove(ARRAY[age], '1 day') FROM baskets;
--> {a,""}|2|{"-1 mons"}
--> {a,"a \"b\", c\\"}|NULL|{}
--> {a,"null"}|NULL|{"30 days"}
--> {a,NULL}|NULL|{NULL}
--> {a,tea}|2|{}
--> {a,té}|NULL|{"1 mon"}
SELECT ARRAY[1] || 'a'::text;
--> ERROR 42883: operator does not exist: integer[] || text
SELECT ARRAY[1] + 1;
--> ERROR 42883: operator does not exist: integer[] + integer
SELECT string_to_array(item, ' '), string_to_array(item, NULL, 'a'), array_to_string(list::int[], '-'), array_to_string(list::int[], ', ', '?'), array_to_string(ARRAY[code, NULL], NULL), array_to_string(ARRAY[code, code], '/', NULL) FROM baskets;
--> NULL|NULL|NULL|NULL|NULL|
--> {"null"}|{n,u,l,l}|-300-5|-300, 5|NULL|b c/b c
--> {a,"\"b\",","c\\"}|{NULL," ","\"",b,"\"",","," ",c,"\\"}|1-2|1, 2, ?|NULL|ab /ab 
--> {tea}|{t,e,NULL}|1-2|1, 2|NULL|a  /a  
--> {té}|{t,é}|1-2|1, 2|NULL|ab /ab 
--> {}|{}|||NULL|a  /a  

-- ANY and ALL.
SELECT id, id = ANY (a), id <> ALL (a), 2 > ANY (a), store <= ALL (a), price < ANY (a), '2' = ANY (a), NULL = ANY (a), weight >= ALL (a), NOT 5 = ANY (a) FROM (SELECT *, list::int[] a FROM baskets) x;
--> 1|t|f|t|t|t|t|NULL|f|t
--> 2|t|f|t|NULL|t|t|NULL|f|NULL
--> 3|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 4|f|t|f|t|f|f|f|t|t
--> 5|t|f|t|NULL|f|f|NULL|f|f
--> 6|f|t|t|t|t|t|NULL|t|t
SELECT id, item LIKE ANY (p), item NOT LIKE ALL (p), item ~* ALL (p), code = ANY (string_to_array(code || ' ,x', ',')::bpchar[]) FROM (SELECT *, string_to_array('t%,' || coalesce(code, '*'), ',', '*') p FROM baskets) x;
--> 1|t|f|f|t
--> 2|f|t|f|t
--> 3|NULL|NULL|NULL|NULL
--> 4|f|t|f|t
--> 5|f|t|f|t
--> 6|t|f|f|t
SELECT a.id, b.id FROM baskets a JOIN baskets b ON a.id = ANY (b.list::int[]);
--> 1|1
--> 1|2
--> 1|6
--> 2|1
--> 2|2
--> 2|6
--> 5|5
SELECT id FROM baskets WHERE id = ANY (ARRAY(SELECT store FROM baskets)) OR id = ANY ((SELECT array_agg(id + 1) FROM baskets WHERE store = 2)::int[]);
--> 1
--> 2
--> 4
--> 5
SELECT n, n = ANY (a), n < ALL (a), a[n], cardinality(a::text[]) FROM (SELECT array_agg(i ORDER BY i) a FROM generate_series(2, 200) i) x, (VALUES (1), (65), (66), (200), (201)) v (n);
--> 1|f|t|2|199
--> 200|t|f|NULL|199
--> 201|f|f|NULL|199
--> 65|t|f|66|199
--> 66|t|f|67|199
SELECT id = ANY (store) FROM baskets;
--> ERROR 42809: op ANY/ALL (array) requires array on right side
SELECT item = ANY (list::int[]) FROM baskets;
--> ERROR 42883: operator does not exist: text = integer

-- Order, equality, grouping and joins.
SELECT list::int[] FROM baskets ORDER BY 1;
--> {}
--> {-300,5}
--> {1,2}
--> {1,2}
--> {1,2,NULL}
--> NULL
SELECT ARRAY[store, id] FROM baskets ORDER BY 1 DESC LIMIT 4;
--> {NULL,5}
--> {2,4}
--> {2,3}
--> {1,2}
SELECT ARRAY[item, code] FROM baskets ORDER BY 1;
--> {"",a}
--> {"a \"b\", c\\",ab}
--> {"null","b c"}
--> {tea,a}
--> {té,ab}
--> {NULL,NULL}
SELECT ARRAY[total] FROM baskets ORDER BY 1;
--> {-10000000000000000000000000.00}
--> {-5.00}
--> {2.00}
--> {300.00}
--> {10000000000000000000000000.00}
--> {NULL}
SELECT ARRAY[tag] FROM baskets ORDER BY 1, id;
--> {00000000-0000-0000-0000-000000000001}
--> {00000000-0000-0000-0000-000000000100}
--> {01010101-0000-0000-0000-000000000001}
--> {ffffffff-0000-0000-0000-000000000001}
--> {NULL}
--> {NULL}
SELECT ARRAY[weight], id FROM baskets ORDER BY 1, 2;
--> {-1.5}|5
--> {0}|1
--> {-0}|2
--> {1e+300}|6
--> {NaN}|4
--> {NULL}|3
SELECT ARRAY[age], rank() OVER (ORDER BY ARRAY[age]), count(*) OVER (PARTITION BY ARRAY[weight]), lag(ARRAY[id], 1, '{}') OVER (ORDER BY id) FROM baskets;
--> {"-1 mons"}|1|1|{3}
--> {"1 day"}|2|2|{}
--> {"1 mon"}|4|1|{5}
--> {"30 days"}|4|1|{4}
--> {24:00:00}|2|2|{1}
--> {NULL}|6|1|{2}
SELECT count(DISTINCT ARRAY[weight]), count(DISTINCT ARRAY[age]), count(DISTINCT list::int[]), count(DISTINCT ARRAY[id / 2 * 1.0, round(1, id)]), count(DISTINCT ARRAY[rpad('a', id)::bpchar]), min(ARRAY[total]), max(ARRAY[total]), min(list::int[]), max(ARRAY[item]) FROM baskets;
--> 5|4|4|4|1|{-10000000000000000000000000.00}|{NULL}|{}|{NULL}
SELECT list::int[], count(*), min(id) FROM baskets GROUP BY ROLLUP (1);
--> NULL|1|3
--> NULL|6|1
--> {-300,5}|1|5
--> {1,2,NULL}|1|2
--> {1,2}|2|1
--> {}|1|4
SELECT a.id, b.id FROM baskets a JOIN baskets b ON a.list::int[] = b.list::int[];
--> 1|1
--> 1|6
--> 2|2
--> 4|4
--> 5|5
--> 6|1
--> 6|6
SELECT a.id, b.id FROM baskets a JOIN baskets b ON ARRAY[a.age] = ARRAY[b.age] AND a.id < b.id;
--> 1|2
--> 5|6
SELECT a.id, b.id FROM baskets a FULL JOIN baskets b ON ARRAY[a.price] = ARRAY[b.total - 0.5];
--> 1|6
--> 2|NULL
--> 3|3
--> 4|6
--> 5|NULL
--> 6|NULL
--> NULL|1
--> NULL|2
--> NULL|4
--> NULL|5
SELECT a.id, count(*) FROM baskets a JOIN baskets b ON ARRAY[a.total] < ARRAY[b.total] GROUP BY 1;
--> 1|1
--> 2|4
--> 4|2
--> 5|5
--> 6|3
SELECT a.id, count(*) FROM baskets a JOIN baskets b ON a.list::int[] >= b.list::int[] GROUP BY 1;
--> 1|4
--> 2|5
--> 4|1
--> 5|2
--> 6|4
SELECT id, list::int[] = '{1,2}', list::int[] IN ('{}', '{1,2,NULL}'), ARRAY[price] = '{1.5}', ARRAY[weight] IN ('{0}', '{NaN}'), ARRAY[code] = '{"a  "}', list::int[] IS DISTINCT FROM ARRAY[1, 2], list::int[] BETWEEN '{1}' AND '{1,2,3}' FROM baskets;
--> 1|t|f|t|t|t|f|t
--> 2|f|t|f|t|f|t|f
--> 3|NULL|NULL|f|f|f|t|NULL
--> 4|f|t|t|t|t|t|f
--> 5|f|f|f|f|f|t|f
--> 6|t|f|f|f|f|f|t
SELECT id FROM baskets WHERE ARRAY[total] > '{2}' AND ARRAY[total] < '{1e26}';
--> 1
--> 4
SELECT id FROM baskets WHERE ARRAY[store, 2] IN (SELECT list::int[] FROM baskets);
--> 1
--> 2
SELECT ARRAY[store] FROM baskets UNION SELECT ARRAY[1::bigint] EXCEPT SELECT '{2}';
--> {-70000}
--> {1}
--> {NULL}
SELECT CASE WHEN id < 3 THEN ARRAY[id] WHEN id < 5 THEN '{9}' ELSE ARRAY[price] END, coalesce(list::int[], '{0}'), nullif(list::int[], '{}'), greatest(list::int[], '{1}'), CASE WHEN id < 3 THEN ARRAY[1.0] ELSE ARRAY[1.00] END FROM baskets;
--> {0.00}|{1,2}|{1,2}|{1,2}|{1.00}
--> {1}|{1,2}|{1,2}|{1,2}|{1.0}
--> {2}|{1,2,NULL}|{1,2,NULL}|{1,2,NULL}|{1.0}
--> {300.25}|{-300,5}|{-300,5}|{1}|{1.00}
--> {9}|{0}|NULL|{1}|{1.00}
--> {9}|{}|NULL|{1}|{1.00}
SELECT a, count(*) FROM (VALUES (ARRAY[1, 2]), ('{1,2}'), ('{}'), (NULL)) v (a), baskets GROUP BY 1 ORDER BY 1;
--> {}|6
--> {1,2}|12
--> NULL|6
SELECT ARRAY[1] = ARRAY[1::bigint];
--> ERROR 42883: operator does not exist: integer[] = bigint[]
SELECT ARRAY[1] UNION SELECT ARRAY['a'];
--> ERROR 42846: UNION could not convert type text[] to integer[]
SELECT sum(ARRAY[id]) FROM baskets;
--> ERROR 42883: function sum(integer[]) does not exist

-- array_agg and ARRAY with a subquery.
SELECT store, array_agg(item ORDER BY id), array_agg(price ORDER BY price DESC, id), array_agg(id ORDER BY id) FILTER (WHERE id > 2), array_agg(code ORDER BY id DESC) FROM baskets GROUP BY ROLLUP (store);
--> -70000|{té}|{0.00}|{6}|{"ab "}
--> 1|{tea,"a \"b\", c\\"}|{1.50,-2.00}|NULL|{"ab ","a  "}
--> 2|{NULL,""}|{NULL,1.50}|{3,4}|{"a  ",NULL}
--> NULL|{"null"}|{300.25}|{5}|{"b c"}
--> NULL|{tea,"a \"b\", c\\",NULL,"","null",té}|{NULL,300.25,1.50,1.50,0.00,-2.00}|{3,4,5,6}|{"ab ","b c","a  ",NULL,"ab ","a  "}
SELECT array_agg(DISTINCT store), array_agg(DISTINCT price ORDER BY price DESC), array_agg(DISTINCT code) FILTER (WHERE id < 5), count(DISTINCT item) FROM baskets;
--> {-70000,1,2,NULL}|{NULL,300.25,1.50,0.00,-2.00}|{"a  ","ab ",NULL}|5
SELECT array_agg(id), pg_typeof(array_agg(price)), ARRAY(SELECT id FROM baskets WHERE false) FROM baskets WHERE id > 9;
--> NULL|numeric[]|{}
SELECT array_agg(id) FROM (SELECT id FROM baskets ORDER BY id DESC) x;
--> {6,5,4,3,2,1}
SELECT a.id, array_agg(b.id ORDER BY b.id) FROM baskets a LEFT JOIN baskets b ON b.store = a.id GROUP BY 1;
--> 1|{1,2}
--> 2|{3,4}
--> 3|{NULL}
--> 4|{NULL}
--> 5|{NULL}
--> 6|{NULL}
SELECT id, (SELECT array_agg(b.item ORDER BY b.id) FROM baskets b WHERE b.store = a.id), (SELECT array_agg(b.store ORDER BY b.id) FROM baskets b WHERE b.id > a.id + 1), ARRAY(SELECT b.item FROM baskets b WHERE b.id < a.id ORDER BY b.id DESC LIMIT 2) FROM baskets a;
--> 1|{tea,"a \"b\", c\\"}|{2,2,NULL,-70000}|{}
--> 2|{NULL,""}|{2,NULL,-70000}|{tea}
--> 3|NULL|{NULL,-70000}|{"a \"b\", c\\",tea}
--> 4|NULL|{-70000}|{NULL,"a \"b\", c\\"}
--> 5|NULL|NULL|{"",NULL}
--> 6|NULL|NULL|{"null",""}
SELECT id, array_agg(store) OVER (ORDER BY id), array_agg(item) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), array_agg(id) OVER (PARTITION BY store ORDER BY id DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM baskets;
--> 1|{1}|NULL|{2,1}
--> 2|{1,1}|{tea}|{2,1}
--> 3|{1,1,2}|{tea,"a \"b\", c\\"}|{4,3}
--> 4|{1,1,2,2}|{"a \"b\", c\\",NULL}|{4,3}
--> 5|{1,1,2,2,NULL}|{NULL,""}|{5}
--> 6|{1,1,2,2,NULL,-70000}|{"","null"}|{6}
WITH RECURSIVE walks (id, path) AS (SELECT id, ARRAY[id] FROM baskets WHERE id = 4 UNION ALL SELECT b.store, path || b.store FROM walks w JOIN baskets b USING (id) WHERE b.store <> ALL (path)) SELECT * FROM walks;
--> 1|{4,2,1}
--> 2|{4,2}
--> 4|{4}

-- A view can have an array column.
CREATE VIEW basket_lists AS SELECT store, array_agg(id ORDER BY id) ids, ARRAY[store]::numeric(8,1)[] stores FROM baskets GROUP BY store;
SELECT ids[1], stores FROM basket_lists WHERE 2 = ANY (ids);
--> 1|{1.0}
SELECT column_name, data_type, udt_name FROM information_schema.columns WHERE table_name = 'basket_lists';
--> ids|ARRAY|_int4
--> stores|ARRAY|_numeric
--> store|integer|int4
SELECT attname, atttypid, attlen, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'basket_lists'::regclass AND attnum > 0;
--> ids|1007|-1|integer[]
--> stores|1231|-1|numeric(8,1)[]
--> store|23|4|integer
UPDATE baskets SET list = list::int[] || id WHERE id < 3;
SELECT list FROM baskets WHERE id < 3;
--> {1,2,1}
--> {1,2,NULL,2}
