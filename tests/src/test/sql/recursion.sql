CREATE TABLE staff (id integer, manager_id integer, name varchar(10), salary decimal(7,2));
INSERT INTO staff VALUES (1, NULL, 'Ann', 900), (2, 1, 'Bo', 500.5), (3, 1, 'Cy', 0), (4, 2, 'Di', 300), (5, 4, NULL, 100), (6, NULL, 'Ed', 50);
CREATE TABLE arcs (source integer, target integer);
INSERT INTO arcs VALUES (1, 2), (2, 3), (3, 1), (3, 4), (3, 4), (4, NULL), (7, 8);
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 20) SELECT count(*), sum(n) FROM r;
--> 20|210
WITH RECURSIVE r (a, b) AS ((VALUES (0, 1) UNION ALL (SELECT b, a + b FROM r WHERE b < 9))) SELECT string_agg(a::text, ',') FROM r;
--> 0,1,1,2,3,5,8
WITH RECURSIVE r AS (SELECT DATE '2024-02-27' AS d UNION ALL SELECT d + 1 FROM r WHERE d < '2024-03-01') TABLE r;
--> 2024-02-27
--> 2024-02-28
--> 2024-02-29
--> 2024-03-01
WITH RECURSIVE r (n) AS (SELECT 1 WHERE false UNION ALL SELECT n FROM r) SELECT count(*) FROM r;
--> 0
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2) TABLE r;
--> 1
--> 1
--> 2
--> 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2) TABLE r;
--> 1
--> 2
-- Stored tables
WITH RECURSIVE chain AS (SELECT id, name::text AS path, 0 AS depth FROM staff WHERE manager_id IS NULL
  UNION ALL SELECT s.id, path || '/' || s.name, depth + 1 FROM staff s JOIN chain c ON s.manager_id = c.id)
SELECT c.*, salary FROM chain c JOIN staff USING (id) ORDER BY id;
--> 1|Ann|0|900.00
--> 2|Ann/Bo|1|500.50
--> 3|Ann/Cy|1|0.00
--> 4|Ann/Bo/Di|2|300.00
--> 5|NULL|3|100.00
--> 6|Ed|0|50.00
WITH RECURSIVE reach (node) AS (SELECT 1 UNION SELECT target FROM reach LEFT JOIN arcs ON source = node) TABLE reach;
--> 1
--> 2
--> 3
--> 4
--> NULL
WITH RECURSIVE closure AS (TABLE arcs UNION SELECT c.source, e.target FROM closure c, arcs e WHERE c.target = e.source)
SELECT a.source, count(*) FROM closure a JOIN closure b ON a.target = b.source GROUP BY 1;
--> 1|16
--> 2|16
--> 3|16
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT min(source) FROM arcs WHERE source > n) FROM r WHERE n IS NOT NULL) TABLE r;
--> 1
--> 2
--> 3
--> 4
--> 7
--> NULL
SELECT id FROM staff WHERE id NOT IN (WITH RECURSIVE r (n) AS (SELECT 2 UNION SELECT id FROM staff, r WHERE manager_id = n) TABLE r);
--> 1
--> 3
--> 6
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT id, (SELECT count(*) FROM r WHERE n < id) FROM staff;
--> 1|0
--> 2|1
--> 3|2
--> 4|3
--> 5|3
--> 6|3
WITH RECURSIVE r (id, q) AS (SELECT 1, 1.0 UNION ALL SELECT s.id, s.q FROM r, (SELECT *, round(100 / salary, 2) AS q FROM staff) s WHERE s.id = r.id * 2) TABLE r;
--> 1|1.0
--> 2|0.20
--> 4|0.33
-- Equality and types
WITH RECURSIVE r (n) AS (SELECT 1.0 UNION SELECT n * 1.0 FROM r) TABLE r;
--> 1.0
WITH RECURSIVE r (n) AS (SELECT 1.5 UNION ALL SELECT n * 10.5 FROM r WHERE n < 1000) TABLE r;
--> 1.5
--> 15.75
--> 165.375
--> 1736.4375
WITH RECURSIVE r (n, s) AS (SELECT 1::bigint, 'a' UNION SELECT 2, NULL FROM r) SELECT *, pg_typeof(n), pg_typeof(s) FROM r;
--> 1|a|bigint|text
--> 2|NULL|bigint|text
WITH RECURSIVE r AS (SELECT id, name, salary FROM staff WHERE id = 2 UNION ALL SELECT s.id, s.name, s.salary FROM staff s, r WHERE manager_id = r.id) TABLE r;
--> 2|Bo|500.50
--> 4|Di|300.00
--> 5|NULL|100.00
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1::bigint FROM r WHERE n < 3) TABLE r;
--> ERROR 42804: recursive query "r" column 1 has type integer in non-recursive term but type bigint overall
WITH RECURSIVE r (s) AS (SELECT name FROM staff UNION SELECT s || 'x' FROM r WHERE false) TABLE r;
--> ERROR 42804: recursive query "r" column 1 has type character varying(10) in non-recursive term but type character varying overall
WITH RECURSIVE r (n) AS (SELECT salary FROM staff UNION SELECT n + 1 FROM r WHERE false) TABLE r;
--> ERROR 42804: recursive query "r" column 1 has type numeric(7,2) in non-recursive term but type numeric overall
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n, n FROM r) TABLE r;
--> ERROR 42601: each UNION query must have the same number of columns
WITH RECURSIVE r (n) AS (SELECT 2 UNION ALL SELECT n * n FROM r) TABLE r;
--> ERROR 22003: integer out of range
-- Only the rows that are needed are computed.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n * 2 FROM r LIMIT 3 OFFSET 2;
--> 10
--> 6
--> 8
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT 1;
--> 1
-- Names: a later entry hides a table, and an inner entry hides an outer one.
WITH RECURSIVE a AS (SELECT n * 10 AS n FROM staff), staff (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM staff WHERE n < 2) TABLE a;
--> 10
--> 20
WITH RECURSIVE staff AS (SELECT id FROM public.staff WHERE id < 3) TABLE staff;
--> 1
--> 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH r AS (SELECT 5 AS n) SELECT n FROM r)) TABLE r;
--> 1
--> 5
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH r AS (SELECT n + 1 AS n FROM r) SELECT a.n FROM r a, r b WHERE a.n < 4)) TABLE r;
--> 1
--> 2
--> 3
WITH RECURSIVE a (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM a WHERE n < 3), b (m) AS (SELECT 1 UNION SELECT m * n FROM b, a WHERE m < 4) TABLE b;
--> 1
--> 2
--> 3
--> 4
--> 6
--> 9
WITH recursive AS (SELECT 1 AS recursive) SELECT recursive FROM recursive;
--> 1
-- Every iteration and the outer query see the same rows of a volatile entry.
WITH RECURSIVE v AS (SELECT random() AS x FROM staff), r (n, x) AS (SELECT 1, x FROM v UNION ALL SELECT n + 1, x FROM r JOIN v USING (x) WHERE n < 3)
SELECT count(*) FROM r JOIN v USING (x);
--> 18
-- Invalid forms
WITH RECURSIVE r (n) AS (SELECT n FROM r) TABLE r;
--> ERROR 42P19: recursive query "r" does not have the form non-recursive-term UNION [ALL] recursive-term
WITH RECURSIVE r (n) AS (SELECT 1 EXCEPT SELECT n FROM r) TABLE r;
--> ERROR 42P19: recursive query "r" does not have the form non-recursive-term UNION [ALL] recursive-term
WITH RECURSIVE r (n) AS (SELECT n FROM r UNION SELECT 1) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within its non-recursive term
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT a.n FROM r a, r b) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear more than once
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM staff WHERE id IN (TABLE r)) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within a subquery
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM staff LEFT JOIN r ON true) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within an outer join
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM r JOIN arcs ON true RIGHT JOIN staff ON true) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within an outer join
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 EXCEPT TABLE r)) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within EXCEPT
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT n + 1 FROM r EXCEPT SELECT 3)) TABLE r;
--> 1
--> 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 INTERSECT ALL TABLE r)) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within INTERSECT
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT max(n) FROM r) TABLE r;
--> ERROR 42P19: aggregate functions are not allowed in a recursive query's recursive term
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r ORDER BY 1) TABLE r;
--> ERROR 0A000: ORDER BY in a recursive query is not implemented
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r LIMIT 1) TABLE r;
--> ERROR 0A000: LIMIT in a recursive query is not implemented
WITH RECURSIVE a (n) AS (SELECT 1 UNION TABLE b), b (n) AS (SELECT 1 UNION TABLE a) TABLE a;
--> ERROR 0A000: mutual recursion between WITH items is not implemented
-- Other statements
CREATE VIEW reports AS WITH RECURSIVE r AS (SELECT 2 AS id UNION SELECT s.id FROM staff s JOIN r ON manager_id = r.id) TABLE r;
CREATE TABLE report_ids AS TABLE reports;
INSERT INTO report_ids WITH RECURSIVE r (n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM r WHERE n < 12) TABLE r;
TABLE report_ids;
--> 10
--> 11
--> 12
--> 2
--> 4
--> 5
DELETE FROM report_ids WHERE id IN (TABLE reports);
ALTER TABLE staff RENAME TO renamed_staff;
SELECT * FROM report_ids, reports;
--> 10|2
--> 10|4
--> 10|5
--> 11|2
--> 11|4
--> 11|5
--> 12|2
--> 12|4
--> 12|5
PREPARE counted AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < $1) TABLE r;
EXECUTE counted (3);
--> 1
--> 2
--> 3
DEALLOCATE counted;
UPDATE report_ids SET id = id + (WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 4) SELECT sum(n) FROM r);
DELETE FROM report_ids USING (WITH RECURSIVE r (n) AS (SELECT 20 UNION SELECT n + 1 FROM r WHERE n < 21) TABLE r) s WHERE id = n;
WITH RECURSIVE q AS (SELECT 1) SELECT id FROM report_ids, q;
--> 22
MERGE INTO report_ids USING (WITH RECURSIVE r (n) AS (SELECT 21 UNION SELECT n + 1 FROM r WHERE n < 23) TABLE r) s ON id = n
  WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n);
TABLE report_ids;
--> 21
--> 23
CREATE MATERIALIZED VIEW report_count AS SELECT count(*) FROM reports;
INSERT INTO renamed_staff VALUES (7, 5, 'Fe', 1);
REFRESH MATERIALIZED VIEW report_count;
TABLE report_count;
--> 4
-- Other operators in the recursive term
WITH RECURSIVE r (n, k) AS (SELECT 1, 1::bigint UNION ALL SELECT id, rank() OVER (ORDER BY id) FROM r JOIN renamed_staff ON manager_id = n) TABLE r;
--> 1|1
--> 2|1
--> 3|2
--> 4|1
--> 5|1
--> 7|1
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (SELECT id FROM r JOIN renamed_staff ON manager_id = n ORDER BY id LIMIT 1)) TABLE r;
--> 1
--> 2
--> 4
--> 5
--> 7
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT DISTINCT target FROM r JOIN arcs ON source = n WHERE target > n) TABLE r;
--> 1
--> 2
--> 3
--> 4
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT m FROM r, LATERAL (SELECT max(target) AS m FROM arcs WHERE source = n) s) TABLE r;
--> 1
--> 2
--> 3
--> 4
--> NULL
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT m FROM (SELECT n + 1 AS m FROM r) s WHERE m < 3) TABLE r;
--> 1
--> 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT m FROM (SELECT max(n) AS m FROM r) s) TABLE r;
--> ERROR 42P19: aggregate functions are not allowed in a recursive query's recursive term
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT max(m) FROM (SELECT n AS m FROM r) s) TABLE r;
--> 1
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3 GROUP BY n) TABLE r;
--> 1
--> 2
--> 3
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < (SELECT count(*) FROM arcs WHERE source = 3)) TABLE r;
--> 1
--> 2
--> 3
WITH RECURSIVE numbered AS (SELECT row_number() OVER (ORDER BY id) AS i, salary FROM renamed_staff),
  r (i, total) AS (SELECT 0::bigint, 0::numeric UNION ALL SELECT s.i, total + salary FROM r JOIN numbered s ON s.i = r.i + 1) TABLE r;
--> 0|0
--> 1|900.00
--> 2|1400.50
--> 3|1400.50
--> 4|1700.50
--> 5|1800.50
--> 6|1850.50
--> 7|1851.50
WITH RECURSIVE r (x, d, c) AS (SELECT 'NaN'::float8, interval '1 day', 'a'::char(3) UNION SELECT x, interval '24 hours', c FROM r) TABLE r;
--> NaN|1 day|a  
WITH RECURSIVE r (x) AS (SELECT 0::float8 UNION SELECT -x FROM r) TABLE r;
--> 0
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT '2' FROM r) TABLE r;
--> 1
--> 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 'a'::text FROM r) TABLE r;
--> ERROR 42804: UNION types integer and text cannot be matched
WITH RECURSIVE r (a, b) AS (SELECT 1, 1 UNION ALL SELECT a + 1, a + 1 FROM r WHERE a < 2) TABLE r;
--> 1|1
--> 2|2
WITH RECURSIVE r (n) AS (WITH s AS (SELECT 3 AS m) SELECT 1 UNION SELECT m FROM r, s) TABLE r;
--> 1
--> 3
WITH RECURSIVE r (n) AS (WITH s AS (TABLE r) SELECT 1 UNION TABLE s) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within a subquery
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r FULL JOIN arcs ON source = n) TABLE r;
--> ERROR 42P19: recursive reference to query "r" must not appear within an outer join
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r OFFSET 1) TABLE r;
--> ERROR 0A000: OFFSET in a recursive query is not implemented
WITH RECURSIVE r AS (SELECT 1), r AS (SELECT 2) TABLE r;
--> ERROR 42712: WITH query name "r" specified more than once
