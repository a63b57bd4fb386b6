-- Which expressions are grouping keys, and to which query an aggregate belongs.
CREATE TABLE visits (k int, day date);
INSERT INTO visits VALUES (1, '2024-01-01'), (2, '2024-01-02');
SELECT k a, k b FROM visits GROUP BY ROLLUP (a, b);
--> 1|1
--> 1|NULL
--> 2|2
--> 2|NULL
--> NULL|NULL
SELECT k + 1, k + 1, k + 1, grouping(k + 1), count(*) FROM visits GROUP BY CUBE (1, 2);
--> 2|2|2|0|1
--> 2|NULL|2|0|1
--> 3|3|3|0|1
--> 3|NULL|3|0|1
--> NULL|2|NULL|1|1
--> NULL|3|NULL|1|1
--> NULL|NULL|NULL|1|2
SELECT k a, k b, (SELECT k) FROM visits GROUP BY ROLLUP (b);
--> 1|1|1
--> 2|2|2
--> NULL|NULL|NULL
SELECT 'x' a, 'x' b FROM visits GROUP BY ROLLUP (a, b);
--> NULL|NULL
--> x|NULL
--> x|x
SELECT k a, k b FROM visits GROUP BY GROUPING SETS (a, b);
--> 1|NULL
--> 2|NULL
--> NULL|1
--> NULL|2
SELECT k, k FROM visits GROUP BY 1, 2 ORDER BY k;
--> 1|1
--> 2|2
SELECT day + INTERVAL '1 day' FROM visits GROUP BY day + INTERVAL '1 day' HAVING day + INTERVAL '1 day' < DATE '2024-01-03';
--> 2024-01-02 00:00:00
SELECT day, day::timestamp IN (DATE '2024-01-01', DATE '2024-01-05'), day::timestamp = day FROM visits GROUP BY ROLLUP (day, day::timestamp);
--> 2024-01-01|NULL|NULL
--> 2024-01-01|t|t
--> 2024-01-02|NULL|NULL
--> 2024-01-02|f|t
--> NULL|NULL|NULL
SELECT NOT (k IS NOT NULL), NOT (k NOT IN (1, 3)) FROM visits GROUP BY k IS NOT NULL, k NOT IN (1, 3);
--> f|f
--> f|t
SELECT (SELECT max(b.k) FROM visits b WHERE b.k < a.k) + 1, count(*) FROM visits a GROUP BY (SELECT max(b.k) FROM visits b WHERE b.k < a.k);
--> 2|1
--> NULL|1
SELECT CASE WHEN k IN (SELECT min(k) FROM visits) THEN 'first' END, count(*) FROM visits GROUP BY ROLLUP (CASE WHEN k IN (SELECT min(k) FROM visits) THEN 'first' END);
--> NULL|1
--> NULL|2
--> first|1
SELECT (WITH c AS (SELECT max(k) FROM visits) TABLE c), count(*) FROM visits GROUP BY ROLLUP ((WITH c AS (SELECT max(k) FROM visits) TABLE c));
--> 2|2
--> NULL|2
SELECT DISTINCT (SELECT -k) FROM visits ORDER BY (SELECT -k);
--> -2
--> -1
SELECT DISTINCT ON ((SELECT k / 5)) k FROM visits ORDER BY (SELECT k / 5), k DESC;
--> 2
SELECT (SELECT k + 1) FROM visits GROUP BY (SELECT k + 2);
--> ERROR 42803: subquery uses ungrouped column "visits.k" from outer query
SELECT (SELECT sum(a.k + (SELECT 1))) FROM visits a;
--> 5
SELECT (SELECT sum((SELECT a.k))) FROM visits a;
--> 3
SELECT (SELECT count(*) FILTER (WHERE a.k IN (SELECT k FROM visits))) FROM visits a;
--> 2
SELECT (SELECT count(coalesce(1, a.k))) FROM visits a;
--> 2
SELECT (SELECT count(1 ORDER BY a.k)) FROM visits a;
--> 2
SELECT (SELECT sum(a.k + (SELECT b.k)) FROM visits b) FROM visits a;
--> 5
--> 7
SELECT (SELECT sum(max(a.k) + b.k) FROM visits b) FROM visits a;
--> 7
SELECT sum((SELECT max(a.k))) FROM visits a;
--> ERROR 42803: aggregate function calls cannot be nested
SELECT (SELECT sum(a.k + NULL::int)) FROM visits a;
--> NULL
SELECT * FROM (SELECT k a, true b, count(*) FROM visits GROUP BY ROLLUP (1, 2)) s ORDER BY 1, 2;
--> 1|t|1
--> 1|NULL|1
--> 2|t|1
--> 2|NULL|1
--> NULL|NULL|2
SELECT 1 a, 1 b, sum(1) OVER (), 'x'::text, grouping('x'::text) FROM visits GROUP BY ROLLUP (a, 'x'::text);
--> 1|1|3|NULL|1
--> 1|1|3|x|0
--> NULL|1|3|NULL|1
