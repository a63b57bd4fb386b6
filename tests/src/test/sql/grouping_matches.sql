-- A grouping key matches what PostgreSQL's tree of an expression contains, and nothing else.
CREATE TABLE matched_items AS SELECT 0 AS q, 'a'::varchar(5) AS v, DATE '2024-01-01' AS d, 0.5::float8 AS f, 1.5::real AS r;
SELECT nullif(q, 0), CASE q WHEN 0 THEN 'void' ELSE 'sold' END, CASE WHEN q = 0 THEN 'void' END FROM matched_items GROUP BY q, ROLLUP (q = 0);
--> NULL|void|NULL
--> NULL|void|void
SELECT q IS NOT NULL, q IS NULL FROM matched_items GROUP BY q, ROLLUP (q IS NULL);
--> t|NULL
--> t|f
SELECT v NOT LIKE 'a%', v LIKE 'a%' FROM matched_items GROUP BY v, ROLLUP (v LIKE 'a%');
--> f|NULL
--> f|t
SELECT q NOT IN (1, 2), q IN (1, 2) FROM matched_items GROUP BY q, ROLLUP (q IN (1, 2));
--> t|NULL
--> t|f
SELECT q BETWEEN 0 AND 5, q NOT BETWEEN 0 AND 5 FROM matched_items GROUP BY q, ROLLUP (q >= 0);
--> NULL|f
--> t|f
SELECT q IS DISTINCT FROM 1 FROM matched_items GROUP BY q, ROLLUP (q IS NOT DISTINCT FROM 1);
--> t
--> t
SELECT (q, f) < (1, 2) FROM matched_items GROUP BY q, f, ROLLUP (q < 1);
--> t
--> t
SELECT count(*) FROM matched_items GROUP BY q, ROLLUP (q = 0) HAVING nullif(q, 0) IS NULL;
--> 1
--> 1
SELECT count(nullif(q, 0)) OVER () FROM matched_items GROUP BY q, ROLLUP (q = 0);
--> 0
--> 0
SELECT nullif(q + 1, 0), CASE q + 1 WHEN 1 THEN 'one' END FROM matched_items GROUP BY ROLLUP (q + 1);
--> 1|one
--> NULL|NULL
SELECT q / 2.0, q * 1.5, q + 0.25, q > 2.5, q < 3, q + 1, round(q, 1), coalesce(q, 1.5), nullif(q, 1.0), q IN (0.0, 1.0)
FROM matched_items GROUP BY q, ROLLUP (q::numeric);
--> 0.00000000000000000000|0.0|0.25|f|t|1|0.0|0|0|t
--> NULL|NULL|NULL|NULL|t|1|NULL|1.5|NULL|NULL
SELECT q / 2.0, q * 1.5 FROM matched_items GROUP BY q::numeric;
--> 0.00000000000000000000|0.0
SELECT q + f, sqrt(q), q + 1 FROM matched_items GROUP BY q, f, ROLLUP (q::float8);
--> 0.5|0|1
--> NULL|NULL|1
SELECT q + 5000000000, coalesce(q, 5000000000) FROM matched_items GROUP BY q, ROLLUP (q::bigint);
--> 5000000000|0
--> 5000000000|5000000000
SELECT r + f, sqrt(r) > 1 FROM matched_items GROUP BY r, f, ROLLUP (r::float8);
--> 2|NULL
--> 2|t
SELECT d + interval '1 hour', d < timestamp '2024-01-01 01:00' FROM matched_items GROUP BY d, ROLLUP (d::timestamp);
--> 2024-01-01 01:00:00|t
--> 2024-01-01 01:00:00|t
SELECT upper(v), v = 'a', v || 'b', concat(v, 'b'), v IS NULL FROM matched_items GROUP BY v, ROLLUP (v::text);
--> A|t|ab|ab|f
--> NULL|NULL|NULL|ab|f
SELECT upper(v) FROM matched_items GROUP BY ROLLUP (upper(v::text));
--> A
--> NULL
SELECT DISTINCT upper(v) FROM matched_items ORDER BY upper(v::text);
--> A
-- The direct argument of a percentile is a value of the group.
SELECT f, percentile_cont(f) WITHIN GROUP (ORDER BY n), percentile_disc(coalesce(f, 1)) WITHIN GROUP (ORDER BY n), sum(f)
FROM matched_items, generate_series(1, 5) n GROUP BY ROLLUP (f);
--> 0.5|3|3|2.5
--> NULL|NULL|5|2.5
SELECT percentile_disc(f) WITHIN GROUP (ORDER BY f), percentile_disc((SELECT f)) WITHIN GROUP (ORDER BY q) FROM matched_items GROUP BY CUBE (f);
--> 0.5|0
--> NULL|NULL
-- A key is identified by its parameters and session functions, and not by their values.
SELECT coalesce(current_date::text, 'Total') = 'Total', count(current_date) FROM matched_items GROUP BY ROLLUP (current_date);
--> f|1
--> t|1
SELECT is_total FROM (SELECT current_date AS day, current_date IS NULL AS is_total FROM matched_items GROUP BY ROLLUP (day)) t;
--> f
--> t
PREPARE two_levels (int, int) AS SELECT q + $1, q + $2, (q + $1) * 2, grouping(q + $1, q + $2), sum(q + $2) FROM matched_items m GROUP BY ROLLUP (m.q + $1, q + $2);
EXECUTE two_levels (1, 1);
--> 1|1|2|0|1
--> 1|NULL|2|1|1
--> NULL|NULL|NULL|3|1
PREPARE nested_keys (int, int) AS SELECT q + $1 + $2, q + $1 FROM matched_items GROUP BY q, CUBE (1, q + $1) ORDER BY 1, q + $1;
EXECUTE nested_keys (1, 1);
--> 2|1
--> 2|NULL
--> NULL|1
--> NULL|NULL
DEALLOCATE ALL;
SELECT CASE v WHEN 'a' THEN 1 END, CASE q WHEN 0.0 THEN 1 END FROM matched_items GROUP BY v, q, ROLLUP ((v::text, q::numeric));
--> 1|1
--> 1|1
-- BETWEEN, IN and the equality of rows consist of comparisons, which match keys with parameters too.
PREPARE both_bounds (int) AS SELECT q BETWEEN $1 AND 2 FROM matched_items GROUP BY ROLLUP (q >= $1, q <= 2);
EXECUTE both_bounds (0);
--> NULL
--> NULL
--> t
PREPARE one_bound (int, int) AS SELECT q BETWEEN $1 AND 2, q BETWEEN $2 AND 2, q BETWEEN $2 AND $1, q BETWEEN SYMMETRIC 2 AND $1, q NOT BETWEEN $1 AND 2
FROM matched_items GROUP BY q, ROLLUP (q >= $1);
EXECUTE one_bound (0, -1);
--> NULL|t|t|NULL|f
--> t|t|t|t|f
PREPARE equal_fields (int, int) AS SELECT (q, f) = ($1, 0.5), (q, q) = ($2, $2), (q, q) = ($2, $1), q IN ($1), q IN ($1, q + 1), q IN ($2, q + 1), q IN ($1, $2), (q, f) IN (($2, 1), ($1, 0.5))
FROM matched_items GROUP BY q, f, ROLLUP (q = $1);
EXECUTE equal_fields (0, 1);
--> NULL|f|f|NULL|NULL|f|t|NULL
--> t|f|f|t|t|f|t|t
SELECT q IN (0), q IN (0, q + 1), q IN (0, 1), q IN (0, 1, q + 1), (q, f) IN ((0, 1), (0, 0.5)) FROM matched_items GROUP BY q, f, ROLLUP (q = 0);
--> NULL|NULL|t|t|NULL
--> t|t|t|t|t
SELECT q NOT BETWEEN 1 AND 2, q NOT IN (1), q NOT IN (1, q + 1) FROM matched_items GROUP BY q, ROLLUP ((q < 1, q <> 1));
--> NULL|NULL|NULL
--> t|t|t
PREPARE negated_tests AS SELECT q NOT BETWEEN $1 AND 2, q NOT BETWEEN SYMMETRIC $1 AND 2, q NOT IN ($1), q NOT IN ($1, $2), q NOT IN ($2), (q, q) NOT IN (($1, 0)), q NOT IN (3, 4, q + 1)
FROM matched_items GROUP BY q, ROLLUP ((q < $1, q <> $1, q NOT IN (3, 4, q + 1)));
EXECUTE negated_tests (1, 2);
--> NULL|NULL|NULL|t|t|NULL|NULL
--> t|t|t|t|t|t|t
DEALLOCATE ALL;
