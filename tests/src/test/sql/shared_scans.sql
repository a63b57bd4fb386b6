-- Aggregates without keys may share one scan of their table.
CREATE TABLE t AS SELECT n AS id, nullif(n % 7, 3) AS k, 's' || n % 5 AS s FROM generate_series(1, 100) n;
SELECT (SELECT count(*) FROM t), (SELECT avg(id) FROM t WHERE k > 2), (SELECT max(s) FILTER (WHERE id < 9) FROM t WHERE k < 2), (SELECT sum(id) FROM t WHERE k > 9);
--> 100|50.5000000000000000|s3|NULL
SELECT (SELECT sum(id / k) FROM t WHERE k > 0), (SELECT count(k) FROM t WHERE id > 50), (SELECT count(*) FROM t WHERE k <> 0 AND id / k > 20);
--> 1548|43|23
SELECT 'low', count(*), sum(id + 1) FROM t WHERE k < 3 AND id > 5 UNION ALL SELECT 'high', count(*), sum(id + 1) FROM t WHERE k > 3 AND id > 5;
--> high|40|2152
--> low|42|2289
WITH totals AS (SELECT sum(id) AS total FROM t WHERE k = 1) SELECT a.total, b.total, (SELECT min(id) FROM t WHERE k = 2) FROM totals a, totals b;
--> 750|750|2
DROP TABLE t;
