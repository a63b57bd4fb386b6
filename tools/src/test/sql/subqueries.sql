-- Scalar, EXISTS, IN, ANY and LATERAL subqueries, with NULLs and duplicates on both sides.
CREATE TABLE t (id int, k int, v int) DISTRIBUTED BY (id);
CREATE TABLE u (id int, k int, v int) DISTRIBUTED RANDOMLY;
CREATE TABLE empty (k int, v int);
INSERT INTO t VALUES (1, 1, 10), (2, 1, 20), (3, 2, NULL), (4, 3, 0), (5, NULL, 30), (6, 4, 10);
INSERT INTO u VALUES (1, 1, 10), (2, 1, 15), (3, 2, 20), (4, 2, NULL), (5, NULL, 30), (6, 4, 10), (7, 9, 0);

-- EXISTS
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND u.v <> t.v);
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.k = t.k);
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE t.v > 10 AND u.k = t.k);
SELECT id FROM t WHERE v = 0 OR EXISTS (SELECT 1 FROM u WHERE u.v > t.v + 15);
SELECT EXISTS (SELECT 1 FROM u), EXISTS (SELECT 1 FROM empty), EXISTS (SELECT count(*) FROM empty), EXISTS (SELECT 1 FROM u LIMIT 0);
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k OFFSET 1);
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k GROUP BY u.k HAVING count(v) = 1);
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k HAVING count(*) = 0);
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND NOT EXISTS (SELECT 1 FROM u w WHERE w.v = t.v AND w.id > u.id));

-- IN and NOT IN are three-valued. One NULL on one node empties NOT IN everywhere.
SELECT id, k IN (SELECT k FROM u), k IN (SELECT k FROM u WHERE k > 1), k IN (SELECT k FROM empty) FROM t;
SELECT count(*) FROM t WHERE k NOT IN (SELECT k FROM u);
SELECT id FROM t WHERE k NOT IN (SELECT k FROM u WHERE k IS NOT NULL);
SELECT count(*) FROM t WHERE k NOT IN (SELECT k FROM empty);
SELECT id FROM t WHERE id NOT IN (SELECT id + 2 FROM u);
SELECT id, v IN (SELECT v FROM u WHERE u.k = t.k), v NOT IN (SELECT v + t.id FROM u WHERE u.id < t.id) FROM t;
SELECT id FROM t WHERE v NOT IN (SELECT v FROM u WHERE u.k = t.k);
SELECT id, (k, v) IN (SELECT k, v FROM u), (k, v) IN (SELECT k, v FROM u WHERE k + v > 0), (k, v) NOT IN (SELECT k, v FROM empty) FROM t;
SELECT id FROM t WHERE (k, v) NOT IN (SELECT k, v FROM u WHERE id <> 5);
SELECT id FROM t WHERE (k, v) IN (SELECT k, max(v) FROM u GROUP BY k);
SELECT id FROM t WHERE k NOT IN (SELECT k FROM u ORDER BY id LIMIT 3);
SELECT id, 1 IN (SELECT k FROM u WHERE id > t.id), k IN (SELECT 1 FROM u), NULL::int IN (SELECT k FROM empty) FROM t;
SELECT id FROM t WHERE v / 10.0 IN (SELECT k::bigint FROM u);

-- ANY and ALL
SELECT id, v > ANY (SELECT v FROM u WHERE k = 1), v > ALL (SELECT v FROM u WHERE k = 2), v <= ALL (SELECT v FROM empty) FROM t;
SELECT id, v <> ANY (SELECT v FROM u WHERE v = 10), v = ALL (SELECT v FROM u WHERE v = 10), v <> ALL (SELECT v FROM u WHERE k = 1) FROM t;
SELECT id FROM t WHERE v >= ALL (SELECT v FROM u WHERE u.k = t.k);
SELECT id, (k, v) < ANY (SELECT k, v FROM u WHERE k < 3), (v > 10) < ANY (SELECT v > 10 FROM u WHERE k = 1) FROM t;
SELECT id FROM t WHERE v::text LIKE ALL (SELECT '%' || v FROM u WHERE v = 0);
SELECT id, k = ANY (ARRAY[1, 3]), k <> ALL ('{1, NULL}'), k > ALL ('{}'::int[]), v::text LIKE ANY ('{"1%",2%}') FROM t;

-- Scalar subqueries. A count over no rows is 0, and not NULL.
SELECT id, (SELECT count(*) FROM u WHERE u.k = t.k), (SELECT coalesce(sum(v), -1) + t.id FROM u WHERE u.k = t.k) FROM t;
SELECT id FROM t WHERE 0 = (SELECT count(v) FROM u WHERE u.k = t.k + 1);
SELECT id, (SELECT count(*) FROM u WHERE u.k = t.k GROUP BY u.k), (SELECT count(*) FROM u WHERE u.k = t.k HAVING count(*) < 2) FROM t;
SELECT id, (SELECT count(*) FROM u WHERE u.v < t.v), (SELECT sum(u.v * t.id) FROM u WHERE u.k IS NOT DISTINCT FROM t.k) FROM t;
SELECT id, (SELECT count(*) FROM u WHERE t.v > 10), (SELECT count(DISTINCT v) FROM u WHERE u.k = t.k OR u.id = t.id) FROM t;
SELECT id, (SELECT 7 FROM u WHERE u.id = t.id + 3), (SELECT t.v WHERE t.k = 1), (SELECT v FROM empty) FROM t;
SELECT id, (SELECT v FROM u WHERE u.k = t.k ORDER BY v DESC NULLS LAST LIMIT 1), (SELECT id FROM u WHERE u.id > t.id ORDER BY id LIMIT 1 OFFSET 2) FROM t;
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY v) r FROM u WHERE u.id <= t.id) ranked) FROM t;
SELECT id, (SELECT sum(x) FROM (SELECT v x FROM u WHERE u.k = t.k UNION SELECT t.v UNION ALL SELECT 1) s) FROM t;
SELECT id, (SELECT max(x) FROM (VALUES (t.k), (t.v), (2)) s (x)) FROM t;
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE id < t.id) a FULL JOIN (SELECT k FROM u WHERE id > t.id) b USING (k)) FROM t;
SELECT id, (SELECT count(b.id) FROM u a LEFT JOIN u b ON b.k = a.k AND b.v = t.v) FROM t;
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE id < t.id) a RIGHT JOIN u b ON a.k = b.k) FROM t;
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE v < t.v GROUP BY ROLLUP (k)) g) FROM t;
SELECT id, (SELECT count(*) FROM (SELECT k FROM u WHERE id <= t.id EXCEPT ALL SELECT t.k) s) FROM t;
SELECT id, (WITH w AS (SELECT v FROM u WHERE u.k = t.k) SELECT count(*) FROM w a, w b) FROM t;
SELECT id, (SELECT max((SELECT count(*) FROM u w WHERE w.k = u.k AND w.id <> t.id)) FROM u) FROM t;
SELECT id FROM t WHERE (k, v) = (SELECT k, v FROM u WHERE u.id = t.id);
SELECT id FROM t WHERE (SELECT v FROM u WHERE u.id = t.id) BETWEEN 10 AND 15;
SELECT id FROM t ORDER BY (SELECT count(*) FROM u WHERE u.k = t.k) DESC, id;
SELECT s.id, (SELECT count(*) FROM u WHERE u.id < s.id) FROM (SELECT id FROM t ORDER BY id DESC LIMIT 2) s;
SELECT t.id, (SELECT count(*) FROM u w WHERE w.id < coalesce(u.id, 3)) FROM t LEFT JOIN u ON u.id = t.id + 4;
VALUES (1, (SELECT max(k) FROM u)), ((SELECT min(k) FROM u), 2);

-- Subqueries in a grouped query, and aggregates of an outer query.
SELECT k, (SELECT count(*) FROM u WHERE u.k = t.k), sum((SELECT max(v) FROM u WHERE u.id = t.id)) FROM t GROUP BY k;
SELECT k, (SELECT count(*) FROM u WHERE u.k = t.k) FROM t GROUP BY ROLLUP (k);
SELECT (SELECT count(*) FROM u WHERE u.k = t.k), count(*) FROM t GROUP BY 1;
SELECT k FROM t GROUP BY k HAVING sum(v) IN (SELECT v FROM u) AND EXISTS (SELECT 1 FROM u WHERE u.v = max(t.v));
SELECT (SELECT max(t.v)) FROM t;
SELECT k, (SELECT count(*) FROM u WHERE u.v = t.v) FROM t GROUP BY k;

-- Subqueries in join conditions
SELECT t.id, u.id FROM t JOIN u ON u.k = t.k AND u.v = (SELECT max(v) FROM u w WHERE w.k = t.k);
SELECT t.id, u.id FROM t LEFT JOIN u ON u.k = t.k AND u.v IN (SELECT v FROM t);
SELECT t.id, u.id FROM t LEFT JOIN u ON u.k = t.k AND u.id = (SELECT max(id) FROM u w WHERE w.k = t.k);
SELECT t.id, u.id FROM t RIGHT JOIN u ON t.k = u.k AND EXISTS (SELECT 1 FROM u w WHERE w.v = t.v AND w.id <> u.id);

-- LATERAL
SELECT t.id, s.* FROM t, LATERAL (SELECT u.id, u.v + t.v AS total FROM u WHERE u.k = t.k) s;
SELECT t.id, s.* FROM t LEFT JOIN LATERAL (SELECT u.id, 5 AS five, t.v FROM u WHERE u.k = t.k) s ON s.id > 1;
SELECT t.id, s.* FROM t CROSS JOIN LATERAL (SELECT count(*), min(v) FROM u WHERE u.k = t.k) s;
SELECT t.id, s.* FROM t LEFT JOIN LATERAL (SELECT id FROM u WHERE u.v >= t.v ORDER BY v, id LIMIT 2) s ON true;
SELECT t.id, a.x, b.y FROM t, LATERAL (SELECT v * 2 AS x) a JOIN LATERAL (VALUES (x), (x + k)) b (y) ON y > 20;
SELECT t.id, x FROM t, unnest(ARRAY[k, v]) x WHERE t.id < 3;

-- Two rows are an error, but only if the value is needed.
SELECT (SELECT v FROM u WHERE u.k = t.k) FROM t;
SELECT (SELECT k FROM u);
SELECT (SELECT k FROM u) FROM empty;
SELECT id, (SELECT v FROM u WHERE u.k = t.k) FROM t WHERE k > 2;
SELECT id, CASE WHEN k > 2 THEN (SELECT v FROM u WHERE u.k = t.k) ELSE -1 END FROM t;
SELECT id, CASE WHEN id < 100 THEN 1 ELSE (SELECT k FROM u) END, coalesce(id, (SELECT k FROM u)) FROM t;
SELECT id, CASE WHEN v <> 0 THEN (SELECT 100 / t.v) END, CASE WHEN v <> 0 THEN (SELECT sum(u.v / t.v) FROM u) END FROM t;
SELECT id, CASE WHEN id > 100 THEN (SELECT sum(100 / v) FROM u) ELSE 0 END, CASE WHEN id > 100 THEN k IN (SELECT 100 / v FROM u) END FROM t;
SELECT id, CASE WHEN id > 5 THEN (SELECT sum(100 / v) FROM u) END FROM t;
SELECT id, (SELECT 100 / v FROM u WHERE u.id = t.id) FROM t;

SELECT (SELECT k, v FROM u);
SELECT 1 FROM t WHERE k IN (SELECT k, v FROM u);
DROP TABLE t, u, empty;
