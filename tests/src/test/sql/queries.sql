-- Set operations, CTEs, VALUES, ORDER BY and LIMIT.
CREATE TABLE a (n int, t text);
CREATE TABLE b (n bigint, t varchar(5)) DISTRIBUTED RANDOMLY;
INSERT INTO a VALUES (1, 'x'), (1, 'x'), (1, 'x'), (2, 'Y'), (3, NULL), (NULL, NULL), (NULL, NULL);
INSERT INTO b VALUES (1, 'x'), (1, 'x'), (2, 'y'), (NULL, NULL);

SELECT * FROM a UNION SELECT * FROM b ORDER BY n DESC, 2;
--> NULL|NULL
--> 3|NULL
--> 2|Y
--> 2|y
--> 1|x
SELECT * FROM a INTERSECT SELECT * FROM b;
--> 1|x
--> NULL|NULL
SELECT * FROM a INTERSECT ALL SELECT * FROM b;
--> 1|x
--> 1|x
--> NULL|NULL
SELECT * FROM a EXCEPT SELECT * FROM b;
--> 2|Y
--> 3|NULL
SELECT * FROM a EXCEPT ALL SELECT * FROM b EXCEPT ALL VALUES (3, NULL);
--> 1|x
--> 2|Y
--> NULL|NULL
SELECT n FROM a UNION ALL SELECT n FROM b INTERSECT SELECT 2 EXCEPT SELECT 3;
--> 1
--> 2
--> NULL
SELECT n, n FROM b UNION ALL SELECT NULL, '7' UNION ALL SELECT 1, 2;
--> 1|1
--> 1|1
--> 1|2
--> 2|2
--> NULL|7
--> NULL|NULL
SELECT 1.0 UNION SELECT 2.5 UNION SELECT 1;
--> 1.0
--> 2.5
(SELECT n FROM a ORDER BY n DESC NULLS LAST LIMIT 1) UNION ALL (SELECT n FROM b ORDER BY n LIMIT 2) ORDER BY 1 LIMIT 2 OFFSET 1;
--> 1
--> 3
SELECT count(*) FROM (SELECT FROM a UNION SELECT FROM b) nothing;
--> 1
SELECT n FROM a UNION SELECT n, t FROM b;
--> ERROR 42601: each UNION query must have the same number of columns
SELECT n FROM a UNION SELECT t FROM b;
--> ERROR 42804: UNION types integer and character varying cannot be matched

WITH counts (value, total) AS (SELECT n, count(*) FROM a GROUP BY n), most AS (SELECT max(total) FROM counts)
SELECT x.value, y.value FROM counts x JOIN counts y ON x.total >= y.total AND y.value > 1 WHERE x.total < (TABLE most);
--> 2|2
--> 2|3
--> 3|2
--> 3|3
--> NULL|2
--> NULL|3
WITH a AS (SELECT n + 10 AS n FROM a WHERE n > 1) SELECT * FROM a, (WITH a AS (SELECT n + 1 AS m FROM a) SELECT max(m) FROM a) x;
--> 12|14
--> 13|14
WITH sample AS (SELECT random() AS r FROM a) SELECT count(*) FROM sample x JOIN sample y USING (r);
--> 7
WITH some_rows AS (SELECT n FROM a LIMIT 3) SELECT * FROM some_rows EXCEPT ALL SELECT * FROM some_rows;
WITH unused AS (SELECT missing FROM a) SELECT 1;
--> ERROR 42703: column "missing" does not exist
WITH w AS (SELECT 1), w AS (SELECT 2) SELECT 1;
--> ERROR 42712: WITH query name "w" specified more than once

VALUES (2, 'b'), (1, NULL), (NULL, 'c') ORDER BY column1 DESC;
--> NULL|c
--> 2|b
--> 1|NULL
SELECT * FROM (VALUES (1, '2026-01-01'), (2147483648, DATE '2026-01-02')) v (n, day) WHERE day > '2026-01-01';
--> 2147483648|2026-01-02
VALUES (1), (1, 2);
--> ERROR 42601: VALUES lists must all be the same length
SELECT count(*), sum(n), min(n), max(n) FROM generate_series(-5, 9000, 3) n;
--> 3002|13498493|-5|8998
SELECT * FROM generate_series(5, 1, -2) WITH ORDINALITY;
--> 1|3
--> 3|2
--> 5|1
SELECT count(*) FROM generate_series(1, 0);
--> 0
SELECT * FROM generate_series(TIMESTAMP '2026-01-31', '2026-03-31', '1 month');
--> 2026-01-31 00:00:00
--> 2026-02-28 00:00:00
--> 2026-03-28 00:00:00
SELECT * FROM generate_series(0.5, 2) halves;
--> 0.5
--> 1.5

SELECT DISTINCT t FROM (SELECT t FROM a UNION ALL SELECT t FROM b) s ORDER BY t NULLS FIRST;
--> NULL
--> Y
--> x
--> y
SELECT -n AS n FROM a ORDER BY n LIMIT 3;
--> -3
--> -2
--> -1
SELECT -n AS n FROM a ORDER BY n + 0 LIMIT 3;
--> -1
--> -1
--> -1
SELECT t FROM a ORDER BY n DESC NULLS LAST, 1 OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY;
--> Y
--> x
SELECT n FROM a ORDER BY n FETCH FIRST 2 ROWS WITH TIES;
--> 1
--> 1
--> 1
SELECT n FROM b ORDER BY n LIMIT ALL OFFSET 1 + 1;
--> 2
--> NULL
SELECT n FROM a LIMIT 0;
SELECT n FROM (SELECT n FROM a WHERE n > 0 ORDER BY n DESC) sorted LIMIT 1;
--> 3
SELECT count(*) FROM (SELECT n FROM a LIMIT 5 OFFSET 4) page;
--> 3
SELECT n FROM (SELECT n FROM a ORDER BY n LIMIT 4) page WHERE n > 1;
--> 2
SELECT n FROM a LIMIT -1;
--> ERROR 2201W: LIMIT must not be negative
SELECT n, t AS n FROM a ORDER BY n;
--> ERROR 42702: ORDER BY "n" is ambiguous
SELECT n FROM a ORDER BY 'n';
--> ERROR 42601: non-integer constant in ORDER BY

-- Names and predicates
SELECT public.a.n, "a"."t", A.N FROM public.a WHERE n = 2;
--> 2|Y|2
SELECT n, n BETWEEN SYMMETRIC 3 AND 2, n NOT IN (1, NULL), (n > 1) IS NOT TRUE, (n, t) IS NULL, (n, t) IS NOT NULL FROM a WHERE n IS DISTINCT FROM 1;
--> 2|t|NULL|f|f|t
--> 3|t|NULL|f|f|f
--> NULL|NULL|NULL|t|t|f
--> NULL|NULL|NULL|t|t|f
SELECT n, (n, t) < (2, 'Z'), (n, t) >= (3, 'a'), (n, t) <> (2, 'Y'), (n, t) IN ((2, 'Y'), (3, 'x')) FROM a WHERE n IS DISTINCT FROM 1;
--> 2|t|f|f|t
--> 3|f|NULL|t|NULL
--> NULL|NULL|NULL|NULL|NULL
--> NULL|NULL|NULL|NULL|NULL
SELECT count(*) FROM generate_series(1, 200) WHERE CASE floor(random() * 2) WHEN 0 THEN true WHEN 1 THEN true END;
--> 200
SELECT missing FROM a;
--> ERROR 42703: column "missing" does not exist
SELECT a.missing FROM a;
--> ERROR 42703: column a.missing does not exist
SELECT x.n FROM a;
--> ERROR 42P01: missing FROM-clause entry for table "x"
SELECT * FROM missing;
--> ERROR 42P01: relation "missing" does not exist
SELECT * FROM a x (p, q, r);
--> ERROR 42P10: table "x" has 2 columns available but 3 columns specified
SELECT 1::missing;
--> ERROR 42704: type "missing" does not exist
SELECT missing(n) FROM a;
--> ERROR 42883: function missing(integer) does not exist
DROP TABLE a, b;
