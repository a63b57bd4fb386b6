-- A non-repeatable CTE runs once if any subquery needs it, and otherwise never.
CREATE TABLE cte_items AS SELECT n AS id, n % 2 AS quantity, n::float8 AS weight FROM generate_series(1, 4) n;
WITH total AS (SELECT sum(weight / quantity) AS ratio FROM cte_items)
SELECT CASE WHEN id < 0 THEN (SELECT ratio FROM total) WHEN id > 9 THEN (SELECT -ratio FROM total) END FROM cte_items;
--> NULL
--> NULL
--> NULL
--> NULL
WITH total AS (SELECT sum(weight / quantity) AS ratio FROM cte_items)
SELECT CASE WHEN id < 0 THEN (SELECT ratio FROM total) WHEN id > 3 THEN (SELECT -ratio FROM total) END FROM cte_items;
--> ERROR 22012: division by zero
WITH total AS (SELECT sum(weight) / min(quantity) AS a, avg(weight) / min(quantity) AS b FROM cte_items)
SELECT CASE WHEN weight < 0 THEN (SELECT a FROM total) END, coalesce(weight, (SELECT b FROM total)) FROM cte_items;
--> NULL|1
--> NULL|2
--> NULL|3
--> NULL|4
WITH top AS (SELECT id FROM cte_items WHERE 1 / quantity > 0 LIMIT 3)
SELECT CASE WHEN id < 0 THEN id IN (SELECT id FROM top) END, CASE WHEN id > 9 THEN (SELECT count(*) FROM top WHERE top.id < i.weight) END FROM cte_items i;
--> NULL|NULL
--> NULL|NULL
--> NULL|NULL
--> NULL|NULL
-- One guard reads the value of another use.
WITH total AS (SELECT sum(weight / quantity) AS ratio FROM cte_items)
SELECT CASE WHEN id < 0 THEN CASE WHEN (SELECT ratio FROM total) > 0 THEN (SELECT -ratio FROM total) END END FROM cte_items;
--> NULL
--> NULL
--> NULL
--> NULL
-- One such CTE reads another.
WITH ranked AS (SELECT rank() OVER (ORDER BY 1 / quantity) AS n FROM cte_items), top AS (SELECT a.n FROM ranked a, ranked b LIMIT 1)
SELECT CASE WHEN id < 0 THEN (SELECT n FROM top) WHEN id > 9 THEN (SELECT -n FROM top) WHEN id > 8 THEN (SELECT max(n) FROM ranked) END FROM cte_items;
--> NULL
--> NULL
--> NULL
--> NULL
-- The branches are inside a correlated subquery.
WITH total AS (SELECT sum(weight / quantity) AS ratio FROM cte_items)
SELECT (SELECT count(CASE WHEN j.id < 0 THEN (SELECT ratio FROM total) WHEN j.id > i.id + 9 THEN (SELECT -ratio FROM total) END) FROM cte_items j WHERE j.id <= i.id) FROM cte_items i;
--> 0
--> 0
--> 0
--> 0
-- After the error of another subquery, the needed uses see one evaluation.
WITH sample AS (SELECT sum(random() / id) AS v FROM cte_items)
SELECT count(v), count(DISTINCT v) FROM (
  SELECT CASE WHEN id < 0 THEN (SELECT max(1 / quantity) FROM cte_items) WHEN id > 9 THEN (SELECT -v FROM sample) WHEN id < 3 THEN (SELECT v FROM sample) ELSE (SELECT v + 0 FROM sample) END AS v FROM cte_items) t;
--> 4|1
WITH top AS (SELECT 12 / id AS v FROM cte_items ORDER BY id LIMIT 2)
SELECT id, CASE WHEN id < 0 THEN (SELECT max(1 / quantity) FROM cte_items) WHEN id > 2 THEN CASE WHEN 2 / (SELECT count(*) FROM top) = 1 THEN (SELECT sum(v) FROM top) END END FROM cte_items;
--> 1|NULL
--> 2|NULL
--> 3|18
--> 4|18
WITH top AS (SELECT 12 / id AS v FROM cte_items ORDER BY id LIMIT 1)
SELECT id, CASE WHEN id < 0 THEN (SELECT max(1 / quantity) FROM cte_items) WHEN id > 2 THEN CASE WHEN (SELECT v FROM top) = 12 THEN (SELECT sum(v) FROM top) END END FROM cte_items;
--> 1|NULL
--> 2|NULL
--> 3|12
--> 4|12
-- One use is in FROM, and one in a correlated subquery.
WITH ranked AS (SELECT id, rank() OVER (ORDER BY id * 2) AS n FROM cte_items)
SELECT sum((SELECT max(6 / (n - 1)) FROM ranked r WHERE r.id = i.id)) FROM cte_items i WHERE weight > 1 UNION ALL SELECT max(n) FROM ranked;
--> 11
--> 4
-- A written DISTINCT is not the domain of a use.
WITH total AS (SELECT id, sum(weight / quantity) AS ratio FROM cte_items GROUP BY id)
SELECT count(CASE WHEN id < 0 THEN (SELECT max(ratio) FROM total) WHEN id > 9 THEN (SELECT min(ratio) FROM total JOIN (SELECT DISTINCT id FROM cte_items) d USING (id)) END) FROM cte_items;
--> 0
-- A condition that reads the CTE can fail.
WITH total AS (SELECT sum(weight / quantity) AS ratio FROM cte_items)
SELECT count(CASE WHEN id < 0 THEN CASE WHEN 1 / (SELECT ratio FROM total) > 0 THEN (SELECT -ratio FROM total) END END) FROM cte_items;
--> 0
-- A needed CTE has an unneeded use of another, and decides about a further one.
WITH total AS (SELECT sum(weight / quantity) AS ratio FROM cte_items),
  top AS (SELECT CASE WHEN id < 0 THEN (SELECT ratio FROM total) ELSE id END AS v FROM cte_items ORDER BY id LIMIT 3)
SELECT sum(CASE WHEN id < 3 THEN 0 WHEN (SELECT max(v) FROM top) > 3 THEN (SELECT ratio FROM total) ELSE (SELECT sum(v) FROM top) END) FROM cte_items;
--> 12
-- A CTE is needed even if none of its values is.
WITH top AS (SELECT id / id AS v FROM cte_items ORDER BY id LIMIT 3)
SELECT id, CASE WHEN id < 0 THEN (SELECT max(1 / quantity) FROM cte_items) WHEN id = 1 THEN (SELECT count(*) FROM cte_items LEFT JOIN top ON v = id) WHEN id > 9 THEN (SELECT max(v) FROM top) END FROM cte_items;
--> 1|6
--> 2|NULL
--> 3|NULL
--> 4|NULL
WITH top AS (SELECT id / id AS v FROM cte_items WHERE id + 1 > 9 LIMIT 3)
SELECT id, CASE WHEN id < 0 THEN (SELECT max(1 / quantity) > 0 FROM cte_items) WHEN id = 1 THEN EXISTS (SELECT FROM top) WHEN id > 9 THEN id IN (SELECT v FROM top) END FROM cte_items;
--> 1|f
--> 2|NULL
--> 3|NULL
--> 4|NULL
DROP TABLE cte_items;
