-- Scalar, EXISTS, IN, ANY and LATERAL subqueries, with NULLs and duplicates on both sides.
CREATE TABLE t (id int, k int, v int) DISTRIBUTED BY (id);
CREATE TABLE u (id int, k int, v int) DISTRIBUTED RANDOMLY;
CREATE TABLE empty (k int, v int);
INSERT INTO t VALUES (1, 1, 10), (2, 1, 20), (3, 2, NULL), (4, 3, 0), (5, NULL, 30), (6, 4, 10);
INSERT INTO u VALUES (1, 1, 10), (2, 1, 15), (3, 2, 20), (4, 2, NULL), (5, NULL, 30), (6, 4, 10), (7, 9, 0);

-- EXISTS
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND u.v <> t.v);
--> 1
--> 2
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.k = t.k);
--> 4
--> 5
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE t.v > 10 AND u.k = t.k);
--> 1
--> 3
--> 4
--> 5
--> 6
SELECT id FROM t WHERE v = 0 OR EXISTS (SELECT 1 FROM u WHERE u.v > t.v + 15);
--> 1
--> 4
--> 6
SELECT EXISTS (SELECT 1 FROM u), EXISTS (SELECT 1 FROM empty), EXISTS (SELECT count(*) FROM empty), EXISTS (SELECT 1 FROM u LIMIT 0);
--> t|f|t|f
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k OFFSET 1);
--> 1
--> 2
--> 3
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k GROUP BY u.k HAVING count(v) = 1);
--> 3
--> 6
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k HAVING count(*) = 0);
--> 4
--> 5
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND NOT EXISTS (SELECT 1 FROM u w WHERE w.v = t.v AND w.id > u.id));
--> 3
--> 6

-- IN and NOT IN are three-valued. One NULL on one node empties NOT IN everywhere.
SELECT id, k IN (SELECT k FROM u), k IN (SELECT k FROM u WHERE k > 1), k IN (SELECT k FROM empty) FROM t;
--> 1|t|f|f
--> 2|t|f|f
--> 3|t|t|f
--> 4|NULL|f|f
--> 5|NULL|NULL|f
--> 6|t|t|f
SELECT count(*) FROM t WHERE k NOT IN (SELECT k FROM u);
--> 0
SELECT id FROM t WHERE k NOT IN (SELECT k FROM u WHERE k IS NOT NULL);
--> 4
SELECT count(*) FROM t WHERE k NOT IN (SELECT k FROM empty);
--> 6
SELECT id FROM t WHERE id NOT IN (SELECT id + 2 FROM u);
--> 1
--> 2
SELECT id, v IN (SELECT v FROM u WHERE u.k = t.k), v NOT IN (SELECT v + t.id FROM u WHERE u.id < t.id) FROM t;
--> 1|t|t
--> 2|f|t
--> 3|NULL|NULL
--> 4|f|t
--> 5|f|NULL
--> 6|t|NULL
SELECT id FROM t WHERE v NOT IN (SELECT v FROM u WHERE u.k = t.k);
--> 2
--> 4
--> 5
SELECT id, (k, v) IN (SELECT k, v FROM u), (k, v) IN (SELECT k, v FROM u WHERE k + v > 0), (k, v) NOT IN (SELECT k, v FROM empty) FROM t;
--> 1|t|t|t
--> 2|f|f|t
--> 3|NULL|NULL|t
--> 4|f|f|t
--> 5|NULL|f|t
--> 6|t|t|t
SELECT id FROM t WHERE (k, v) NOT IN (SELECT k, v FROM u WHERE id <> 5);
--> 2
--> 4
SELECT id FROM t WHERE (k, v) IN (SELECT k, max(v) FROM u GROUP BY k);
--> 6
SELECT id FROM t WHERE k NOT IN (SELECT k FROM u ORDER BY id LIMIT 3);
--> 4
--> 6
SELECT id, 1 IN (SELECT k FROM u WHERE id > t.id), k IN (SELECT 1 FROM u), NULL::int IN (SELECT k FROM empty) FROM t;
--> 1|t|t|f
--> 2|NULL|t|f
--> 3|NULL|f|f
--> 4|NULL|f|f
--> 5|f|NULL|f
--> 6|f|f|f
SELECT id FROM t WHERE v / 10.0 IN (SELECT k::bigint FROM u);
--> 1
--> 2
--> 6

-- ANY and ALL
SELECT id, v > ANY (SELECT v FROM u WHERE k = 1), v > ALL (SELECT v FROM u WHERE k = 2), v <= ALL (SELECT v FROM empty) FROM t;
--> 1|f|f|t
--> 2|t|f|t
--> 3|NULL|NULL|t
--> 4|f|f|t
--> 5|t|NULL|t
--> 6|f|f|t
SELECT id, v <> ANY (SELECT v FROM u WHERE v = 10), v = ALL (SELECT v FROM u WHERE v = 10), v <> ALL (SELECT v FROM u WHERE k = 1) FROM t;
--> 1|f|t|f
--> 2|t|f|t
--> 3|NULL|NULL|NULL
--> 4|t|f|t
--> 5|t|f|t
--> 6|f|t|f
SELECT id FROM t WHERE v >= ALL (SELECT v FROM u WHERE u.k = t.k);
--> 2
--> 4
--> 5
--> 6
SELECT id, (k, v) < ANY (SELECT k, v FROM u WHERE k < 3), (v > 10) < ANY (SELECT v > 10 FROM u WHERE k = 1) FROM t;
--> 1|t|t
--> 2|t|f
--> 3|NULL|NULL
--> 4|f|t
--> 5|NULL|f
--> 6|f|t
SELECT id FROM t WHERE v::text LIKE ALL (SELECT '%' || v FROM u WHERE v = 0);
--> 1
--> 2
--> 4
--> 5
--> 6
SELECT id, k = ANY (ARRAY[1, 3]), k <> ALL ('{1, NULL}'), k > ALL ('{}'::int[]), v::text LIKE ANY ('{"1%",2%}') FROM t;
--> 1|t|f|t|t
--> 2|t|f|t|t
--> 3|f|NULL|t|NULL
--> 4|t|NULL|t|f
--> 5|NULL|NULL|t|f
--> 6|f|NULL|t|t

-- Scalar subqueries. A count over no rows is 0, and not NULL.
SELECT id, (SELECT count(*) FROM u WHERE u.k = t.k), (SELECT coalesce(sum(v), -1) + t.id FROM u WHERE u.k = t.k) FROM t;
--> 1|2|26
--> 2|2|27
--> 3|2|23
--> 4|0|3
--> 5|0|4
--> 6|1|16
SELECT id FROM t WHERE 0 = (SELECT count(v) FROM u WHERE u.k = t.k + 1);
--> 3
--> 5
--> 6
SELECT id, (SELECT count(*) FROM u WHERE u.k = t.k GROUP BY u.k), (SELECT count(*) FROM u WHERE u.k = t.k HAVING count(*) < 2) FROM t;
--> 1|2|NULL
--> 2|2|NULL
--> 3|2|NULL
--> 4|NULL|0
--> 5|NULL|0
--> 6|1|1
SELECT id, (SELECT count(*) FROM u WHERE u.v < t.v), (SELECT sum(u.v * t.id) FROM u WHERE u.k IS NOT DISTINCT FROM t.k) FROM t;
--> 1|1|25
--> 2|4|50
--> 3|0|60
--> 4|0|NULL
--> 5|5|150
--> 6|1|60
SELECT id, (SELECT count(*) FROM u WHERE t.v > 10), (SELECT count(DISTINCT v) FROM u WHERE u.k = t.k OR u.id = t.id) FROM t;
--> 1|0|2
--> 2|7|2
--> 3|0|1
--> 4|0|0
--> 5|7|1
--> 6|0|1
SELECT id, (SELECT 7 FROM u WHERE u.id = t.id + 3), (SELECT t.v WHERE t.k = 1), (SELECT v FROM empty) FROM t;
--> 1|7|10|NULL
--> 2|7|20|NULL
--> 3|7|NULL|NULL
--> 4|7|NULL|NULL
--> 5|NULL|NULL|NULL
--> 6|NULL|NULL|NULL
SELECT id, (SELECT v FROM u WHERE u.k = t.k ORDER BY v DESC NULLS LAST LIMIT 1), (SELECT id FROM u WHERE u.id > t.id ORDER BY id LIMIT 1 OFFSET 2) FROM t;
--> 1|15|4
--> 2|15|5
--> 3|20|6
--> 4|NULL|7
--> 5|NULL|NULL
--> 6|10|NULL
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY v) r FROM u WHERE u.id <= t.id) ranked) FROM t;
--> 1|1
--> 2|2
--> 3|3
--> 4|4
--> 5|5
--> 6|6
SELECT id, (SELECT sum(x) FROM (SELECT v x FROM u WHERE u.k = t.k UNION SELECT t.v UNION ALL SELECT 1) s) FROM t;
--> 1|26
--> 2|46
--> 3|21
--> 4|1
--> 5|31
--> 6|11
SELECT id, (SELECT max(x) FROM (VALUES (t.k), (t.v), (2)) s (x)) FROM t;
--> 1|10
--> 2|20
--> 3|2
--> 4|3
--> 5|30
--> 6|10
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE id < t.id) a FULL JOIN (SELECT k FROM u WHERE id > t.id) b USING (k)) FROM t;
--> 1|6
--> 2|6
--> 3|6
--> 4|6
--> 5|6
--> 6|6
SELECT id, (SELECT count(b.id) FROM u a LEFT JOIN u b ON b.k = a.k AND b.v = t.v) FROM t;
--> 1|3
--> 2|2
--> 3|0
--> 4|1
--> 5|0
--> 6|3
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE id < t.id) a RIGHT JOIN u b ON a.k = b.k) FROM t;
--> 1|7
--> 2|7
--> 3|9
--> 4|9
--> 5|11
--> 6|11
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE v < t.v GROUP BY ROLLUP (k)) g) FROM t;
--> 1|2
--> 2|4
--> 3|1
--> 4|1
--> 5|5
--> 6|2
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE id <= t.id EXCEPT ALL SELECT t.k) s) FROM t;
--> 1|0
--> 2|1
--> 3|2
--> 4|4
--> 5|4
--> 6|5
SELECT id, (WITH w AS (SELECT v FROM u WHERE u.k = t.k) SELECT count(*) FROM w a, w b) FROM t;
--> 1|4
--> 2|4
--> 3|4
--> 4|0
--> 5|0
--> 6|1
SELECT id, (SELECT max((SELECT count(*) FROM u w WHERE w.k = u.k AND w.id <> t.id)) FROM u) FROM t;
--> 1|2
--> 2|2
--> 3|2
--> 4|2
--> 5|2
--> 6|2
SELECT id FROM t WHERE (k, v) = (SELECT k, v FROM u WHERE u.id = t.id);
--> 1
--> 6
SELECT id FROM t WHERE (SELECT v FROM u WHERE u.id = t.id) BETWEEN 10 AND 15;
--> 1
--> 2
--> 6
SELECT id FROM t ORDER BY (SELECT count(*) FROM u WHERE u.k = t.k) DESC, id;
--> 1
--> 2
--> 3
--> 6
--> 4
--> 5
SELECT s.id, (SELECT count(*) FROM u WHERE u.id < s.id) FROM (SELECT id FROM t ORDER BY id DESC LIMIT 2) s;
--> 5|4
--> 6|5
SELECT t.id, (SELECT count(*) FROM u w WHERE w.id < coalesce(u.id, 3)) FROM t LEFT JOIN u ON u.id = t.id + 4;
--> 1|4
--> 2|5
--> 3|6
--> 4|2
--> 5|2
--> 6|2
VALUES (1, (SELECT max(k) FROM u)), ((SELECT min(k) FROM u), 2);
--> 1|2
--> 1|9

-- Subqueries in a grouped query, and aggregates of an outer query.
SELECT k, (SELECT count(*) FROM u WHERE u.k = t.k), sum((SELECT max(v) FROM u WHERE u.id = t.id)) FROM t GROUP BY k;
--> 1|2|25
--> 2|2|20
--> 3|0|NULL
--> 4|1|10
--> NULL|0|30
SELECT k, (SELECT count(*) FROM u WHERE u.k = t.k) FROM t GROUP BY ROLLUP (k);
--> 1|2
--> 2|2
--> 3|0
--> 4|1
--> NULL|0
--> NULL|0
SELECT (SELECT count(*) FROM u WHERE u.k = t.k), count(*) FROM t GROUP BY 1;
--> 0|2
--> 1|1
--> 2|3
SELECT k FROM t GROUP BY k HAVING sum(v) IN (SELECT v FROM u) AND EXISTS (SELECT 1 FROM u WHERE u.v = max(t.v));
--> 1
--> 3
--> 4
--> NULL
SELECT (SELECT max(t.v)) FROM t;
--> 30
SELECT k, (SELECT count(*) FROM u WHERE u.v = t.v) FROM t GROUP BY k;
--> ERROR 42803: subquery uses ungrouped column "t.v" from outer query

-- Subqueries in join conditions
SELECT t.id, u.id FROM t JOIN u ON u.k = t.k AND u.v = (SELECT max(v) FROM u w WHERE w.k = t.k);
--> 1|2
--> 2|2
--> 3|3
--> 6|6
SELECT t.id, u.id FROM t LEFT JOIN u ON u.k = t.k AND u.v IN (SELECT v FROM t);
--> 1|1
--> 2|1
--> 3|3
--> 4|NULL
--> 5|NULL
--> 6|6
SELECT t.id, u.id FROM t LEFT JOIN u ON u.k = t.k AND u.id = (SELECT max(id) FROM u w WHERE w.k = t.k);
--> 1|2
--> 2|2
--> 3|4
--> 4|NULL
--> 5|NULL
--> 6|6
SELECT t.id, u.id FROM t RIGHT JOIN u ON t.k = u.k AND EXISTS (SELECT 1 FROM u w WHERE w.v = t.v AND w.id <> u.id);
--> 1|1
--> 1|2
--> 2|1
--> 2|2
--> 6|6
--> NULL|3
--> NULL|4
--> NULL|5
--> NULL|7

-- LATERAL
SELECT t.id, s.* FROM t, LATERAL (SELECT u.id, u.v + t.v AS total FROM u WHERE u.k = t.k) s;
--> 1|1|20
--> 1|2|25
--> 2|1|30
--> 2|2|35
--> 3|3|NULL
--> 3|4|NULL
--> 6|6|20
SELECT t.id, s.* FROM t LEFT JOIN LATERAL (SELECT u.id, 5 AS five, t.v FROM u WHERE u.k = t.k) s ON s.id > 1;
--> 1|2|5|10
--> 2|2|5|20
--> 3|3|5|NULL
--> 3|4|5|NULL
--> 4|NULL|NULL|NULL
--> 5|NULL|NULL|NULL
--> 6|6|5|10
SELECT t.id, s.* FROM t CROSS JOIN LATERAL (SELECT count(*), min(v) FROM u WHERE u.k = t.k) s;
--> 1|2|10
--> 2|2|10
--> 3|2|20
--> 4|0|NULL
--> 5|0|NULL
--> 6|1|10
SELECT t.id, s.* FROM t LEFT JOIN LATERAL (SELECT id FROM u WHERE u.v >= t.v ORDER BY v, id LIMIT 2) s ON true;
--> 1|1
--> 1|6
--> 2|3
--> 2|5
--> 3|NULL
--> 4|1
--> 4|7
--> 5|5
--> 6|1
--> 6|6
SELECT t.id, a.x, b.y FROM t, LATERAL (SELECT v * 2 AS x) a JOIN LATERAL (VALUES (x), (x + k)) b (y) ON y > 20;
--> 1|20|21
--> 2|40|40
--> 2|40|41
--> 5|60|60
--> 6|20|24
SELECT t.id, x FROM t, unnest(ARRAY[k, v]) x WHERE t.id < 3;
--> 1|1
--> 1|10
--> 2|1
--> 2|20

-- Two rows are an error, but only if the value is needed.
SELECT (SELECT v FROM u WHERE u.k = t.k) FROM t;
--> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT (SELECT k FROM u);
--> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT count(*) = (SELECT count(*) FROM t) FROM (SELECT id, (SELECT v FROM u WHERE u.k = t.k) FROM t) s;
--> t
SELECT a FROM (SELECT 1 a, (SELECT k FROM u) b) s;
--> 1
SELECT count(b) FROM (SELECT (SELECT 1 FROM u) b FROM t) s;
--> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT (SELECT NULL::int FROM u);
--> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT (SELECT k FROM u) FROM empty;
SELECT id, (SELECT v FROM u WHERE u.k = t.k) FROM t WHERE k > 2;
--> 4|NULL
--> 6|10
SELECT id, CASE WHEN k > 2 THEN (SELECT v FROM u WHERE u.k = t.k) ELSE -1 END FROM t;
--> 1|-1
--> 2|-1
--> 3|-1
--> 4|NULL
--> 5|-1
--> 6|10
SELECT id, CASE WHEN id < 100 THEN 1 ELSE (SELECT k FROM u) END, coalesce(id, (SELECT k FROM u)) FROM t;
--> 1|1|1
--> 2|1|2
--> 3|1|3
--> 4|1|4
--> 5|1|5
--> 6|1|6
SELECT id, CASE WHEN v <> 0 THEN (SELECT 100 / t.v) END, CASE WHEN v <> 0 THEN (SELECT sum(u.v / t.v) FROM u) END FROM t;
--> 1|10|8
--> 2|5|2
--> 3|NULL|NULL
--> 4|NULL|NULL
--> 5|3|1
--> 6|10|8
SELECT id, CASE WHEN id > 100 THEN (SELECT sum(100 / v) FROM u) ELSE 0 END, CASE WHEN id > 100 THEN k IN (SELECT 100 / v FROM u) END FROM t;
--> 1|0|NULL
--> 2|0|NULL
--> 3|0|NULL
--> 4|0|NULL
--> 5|0|NULL
--> 6|0|NULL
SELECT id, CASE WHEN id > 5 THEN (SELECT sum(100 / v) FROM u) END FROM t;
--> ERROR 22012: division by zero
SELECT id, (SELECT 100 / v FROM u WHERE u.id = t.id) FROM t;
--> 1|10
--> 2|6
--> 3|5
--> 4|NULL
--> 5|3
--> 6|10

-- Rows that no outer row needs raise no error: u has v = 0 only where k = 9.
SELECT id, (SELECT sum(100 / v) FROM u WHERE u.k = t.k) FROM t;
--> 1|16
--> 2|16
--> 3|5
--> 4|NULL
--> 5|NULL
--> 6|10
SELECT id FROM t WHERE v NOT IN (SELECT 100 / v FROM u WHERE u.k = t.k AND 100 / u.v > 5);
--> 2
--> 3
--> 4
--> 5
SELECT t.id, s.total FROM t, LATERAL (SELECT sum(100 / v) AS total FROM u WHERE u.k = t.k GROUP BY u.id) s;
--> 1|10
--> 1|6
--> 2|10
--> 2|6
--> 3|5
--> 3|NULL
--> 6|10
SELECT id, (SELECT count(*) FROM u JOIN t x ON x.id = u.id OR x.id = 1 WHERE u.k = t.k AND 100 / u.v > 5) FROM t;
--> 1|3
--> 2|3
--> 3|0
--> 4|0
--> 5|0
--> 6|2
SELECT (SELECT sum(100 / v) FROM u WHERE u.k = t.k + 5) FROM t;
--> ERROR 22012: division by zero
SELECT sum(CASE WHEN id > 100 THEN (SELECT count(*) FROM u WHERE 100 / v > 1) ELSE 1 END) FROM t;
--> 6
SELECT sum(CASE WHEN random() > 2 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END) FROM t;
--> 6
SELECT sum(CASE WHEN random() + id > 0 THEN 1 ELSE (SELECT k FROM u) END) FROM t;
--> 6
SELECT count(coalesce(random(), (SELECT k FROM u))) FROM t;
--> 6
SELECT count(CASE WHEN random() < 0.5 THEN (SELECT sum(100 / v) FROM u WHERE u.k = t.k) ELSE 0 END) FROM t WHERE k < 3;
--> 3
SELECT CASE WHEN (SELECT max(id) FROM u) > id + 10 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 11 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 12 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 13 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 14 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 15 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 16 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 17 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 18 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 19 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 20 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END
  + CASE WHEN (SELECT max(id) FROM u) > id + 21 THEN (SELECT sum(100 / v) FROM u) ELSE 1 END FROM t WHERE id = 1;
--> 12

SELECT (SELECT k, v FROM u);
--> ERROR 42601: subquery must return only one column
SELECT 1 FROM t WHERE k IN (SELECT k, v FROM u);
--> ERROR 42601: subquery has too many columns
DROP TABLE t, u, empty;
