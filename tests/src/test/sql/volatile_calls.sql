-- Each volatile call is evaluated once for each row: it is neither repeated nor merged with another.
CREATE TABLE numbers AS SELECT n, 1 AS k FROM generate_series(1, 200) n;
SELECT count(*) FROM numbers WHERE nullif(floor(random() * 2), 0) = 0;
--> 0
SELECT sum(random()) = sum(random()), corr(random(), random()) < 0.9 FROM numbers;
--> f|t
SELECT bool_and(a = b) FROM (SELECT count(*) FILTER (WHERE random() < 0.5) a, count(k) FILTER (WHERE random() < 0.5) b FROM numbers GROUP BY n) s;
--> f
SELECT bool_or(a = b) FROM (SELECT min(random()) OVER w a, max(random()) OVER w b FROM numbers WINDOW w AS (PARTITION BY n)) s;
--> f
SELECT max(b) < 0.5 FROM (SELECT random() a, random() b FROM numbers ORDER BY b LIMIT 30) s;
--> t
SELECT bool_or(a = b) FROM (SELECT random() a, random() b FROM numbers GROUP BY a, b) s;
--> f

-- A key that repeats an item's text refers to that item.
SELECT max(a) < 0.5 FROM (SELECT nullif(random(), 2) a FROM numbers ORDER BY nullif(random(), 2) LIMIT 30) s;
--> t
SELECT max(a) < 0.5 FROM (SELECT sum(random()) a FROM numbers GROUP BY n ORDER BY sum(random()) LIMIT 30) s;
--> t

-- A correlated subquery runs for each outer row, and an uncorrelated one or a CTE once.
SELECT count(DISTINCT (SELECT random() FROM numbers b WHERE b.n = a.k)) FROM numbers a;
--> 200
SELECT count(DISTINCT (SELECT a.k + max(random()) FROM numbers b WHERE n < 3)) FROM numbers a;
--> 200
SELECT count(DISTINCT r), count(*) FROM numbers a, LATERAL (SELECT k + random() AS r) s;
--> 200|200
SELECT count(DISTINCT s.n), count(*) FROM numbers a, LATERAL (SELECT n FROM numbers b WHERE b.k = a.k AND n < 3 ORDER BY random() LIMIT 1) s;
--> 2|200
SELECT count(*) BETWEEN 1 AND 199 FROM numbers a WHERE 0 IN (SELECT floor(random() * 2) FROM numbers b WHERE b.n = a.k);
--> t
SELECT (SELECT count(DISTINCT (SELECT b.k + random())) FROM numbers b WHERE b.n <= a.n) FROM numbers a WHERE n IN (2, 5);
--> 2
--> 5
SELECT count(DISTINCT (SELECT random())), count(DISTINCT (SELECT k + (SELECT random()))) FROM numbers;
--> 1|1
WITH once AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT max(r + k) FROM once)) FROM numbers;
--> 1
SELECT count(DISTINCT r) FROM numbers a LEFT JOIN (SELECT random() AS r) s ON k IN (SELECT 1);
--> 1

-- BETWEEN is two comparisons, and each evaluates its operands.
SELECT bool_or(random() BETWEEN 0.6 AND 0.4) FROM numbers;
--> t
