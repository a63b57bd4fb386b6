CREATE TABLE pairs (id integer, a integer, b text, n numeric, f double precision);
INSERT INTO pairs VALUES (1, 1, 'x', 1.0, 0), (2, 1, 'x', 1.00, '-0'), (3, 1, NULL, 2, 'NaN'), (4, 1, NULL, 2.0, 'NaN'),
  (5, NULL, NULL, NULL, NULL), (6, NULL, NULL, NULL, NULL), (7, NULL, 'x', 3, 1), (8, 2, '', 3, 2), (9, 2, 'y', 3, 2);
-- A row counts even if all its fields are NULL.
SELECT count(DISTINCT (a, b)), count((a, b)), count(DISTINCT ROW(a)), count(DISTINCT a) FROM pairs;
--> 6|9|3|2
SELECT count(DISTINCT (a, b)) FROM pairs;
--> 6
SELECT count(DISTINCT (a, b)) FROM pairs WHERE id > 100;
--> 0
SELECT count(DISTINCT (n, f)), count(DISTINCT (a, a)), count(DISTINCT ((a, b), id % 2)) FROM pairs;
--> 5|3|9
SELECT a, count(DISTINCT (a, b)), count(DISTINCT id), sum(id) FROM pairs GROUP BY a;
--> 1|2|4|10
--> 2|2|2|17
--> NULL|2|3|18
SELECT a, count(DISTINCT (b, n)) FILTER (WHERE id <> 8), count(DISTINCT (b, n)) FROM pairs GROUP BY ROLLUP (a);
--> 1|2|2
--> 2|1|2
--> NULL|2|2
--> NULL|5|6
SELECT count(DISTINCT (a, 10 / (id - 1))) FILTER (WHERE id > 1) FROM pairs;
--> 6
SELECT count(DISTINCT (a, b)), string_agg(b, ',' ORDER BY id) FROM pairs;
--> 6|x,x,x,,y
SELECT a FROM pairs GROUP BY a HAVING count(DISTINCT (n, f)) > 1;
--> 1
--> NULL
SELECT id, (SELECT count(DISTINCT (q.b, q.n)) FROM pairs q WHERE q.a = p.a) FROM pairs p;
--> 1|2
--> 2|2
--> 3|2
--> 4|2
--> 5|0
--> 6|0
--> 7|0
--> 8|2
--> 9|2
SELECT p.id, count(DISTINCT (q.a, q.b)) FROM pairs p LEFT JOIN pairs q ON q.a = p.id GROUP BY p.id;
--> 1|2
--> 2|2
--> 3|1
--> 4|1
--> 5|1
--> 6|1
--> 7|1
--> 8|1
--> 9|1
SELECT count((a, missing)) FROM pairs;
--> ERROR 42703: column "missing" does not exist
