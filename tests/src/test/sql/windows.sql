-- Window functions and frames.
CREATE TABLE w (id int, part text, n int, amount decimal(9,2), day date);
INSERT INTO w VALUES (1, 'a', 1, 1.50, '2026-01-01'), (2, 'a', 1, 2.00, '2026-01-02'), (3, 'a', 3, NULL, '2026-01-05'),
  (4, 'a', NULL, 4.25, NULL), (5, 'b', 2, 5.00, '2026-02-01'), (6, NULL, 7, 6.00, '2026-01-03');

SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER p, dense_rank() OVER p, percent_rank() OVER p, cume_dist() OVER p FROM w WINDOW p AS (PARTITION BY part ORDER BY n);
--> 1|6|1|1|0|0.5
--> 2|5|1|1|0|0.5
--> 3|4|3|2|0.6666666666666666|0.75
--> 4|3|4|3|1|1
--> 5|2|1|1|0|1
--> 6|1|1|1|0|1
SELECT id, ntile(4) OVER o, lag(n) OVER o, lead(amount, 2, 0.25) OVER o, first_value(n) OVER o, nth_value(part, 5) OVER o FROM w WINDOW o AS (ORDER BY id);
--> 1|1|NULL|NULL|1|NULL
--> 2|1|1|4.25|1|NULL
--> 3|2|1|5.00|1|NULL
--> 4|2|3|6.00|1|NULL
--> 5|3|NULL|0.25|1|b
--> 6|4|2|0.25|1|b
SELECT id, sum(amount) OVER (), count(*) OVER (PARTITION BY part), sum(n) OVER (ORDER BY n), avg(amount) OVER (p ORDER BY id) FROM w WINDOW p AS (PARTITION BY part);
--> 1|18.75|4|2|1.50000000000000000000
--> 2|18.75|4|2|1.7500000000000000
--> 3|18.75|4|7|1.7500000000000000
--> 4|18.75|4|14|2.5833333333333333
--> 5|18.75|1|4|5.0000000000000000
--> 6|18.75|1|14|6.0000000000000000
SELECT id, sum(n) OVER (ORDER BY id ROWS 1 PRECEDING), max(amount) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), last_value(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM w;
--> 1|1|2.00|6
--> 2|2|4.25|6
--> 3|4|5.00|6
--> 4|3|6.00|6
--> 5|2|6.00|6
--> 6|9|NULL|6
SELECT id, count(*) OVER (ORDER BY n DESC RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY amount RANGE 0.75 PRECEDING), sum(id) OVER (ORDER BY day RANGE '2 days' PRECEDING) FROM w;
--> 1|3|1|1
--> 2|3|2|3
--> 3|2|1|9
--> 4|1|1|4
--> 5|4|2|5
--> 6|1|1|9
SELECT id, sum(id) OVER (ORDER BY n NULLS FIRST GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW), count(*) FILTER (WHERE n < 3) OVER (ORDER BY id) FROM w;
--> 1|7|1
--> 2|7|2
--> 3|8|2
--> 4|4|2
--> 5|8|3
--> 6|9|3
SELECT part, sum(amount), round(100 * sum(amount) / sum(sum(amount)) OVER (), 2), rank() OVER (ORDER BY count(*) DESC) FROM w GROUP BY part;
--> NULL|6.00|32.00|2
--> a|7.75|41.33|1
--> b|5.00|26.67|2
SELECT id FROM w ORDER BY count(*) OVER (PARTITION BY part), id DESC LIMIT 3;
--> 6
--> 5
--> 4
SELECT DISTINCT part, min(id) OVER (PARTITION BY part) FROM w;
--> NULL|6
--> a|1
--> b|5
SELECT id, total FROM (SELECT id, sum(id) OVER (PARTITION BY part) AS total FROM w) sums WHERE id > 3;
--> 4|10
--> 5|5
--> 6|6
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY part ORDER BY amount DESC) AS position FROM w) ranked WHERE position <= 2;
--> 3
--> 4
--> 5
--> 6
SELECT id, rank() OVER (ORDER BY (SELECT count(*) FROM w x WHERE x.part = w.part)) IN (SELECT n FROM w WHERE n > 2) FROM w;
--> 1|t
--> 2|t
--> 3|t
--> 4|t
--> 5|f
--> 6|f

SELECT id FROM w WHERE rank() OVER () = 1;
--> ERROR 42P20: window functions are not allowed in WHERE
SELECT 1 FROM w HAVING rank() OVER () = 1;
--> ERROR 42P20: window functions are not allowed in HAVING
SELECT sum(rank() OVER ()) OVER () FROM w;
--> ERROR 42P20: window function calls cannot be nested
SELECT rank() FROM w;
--> ERROR 42809: window function rank requires an OVER clause
SELECT rank() OVER missing FROM w;
--> ERROR 42704: window "missing" does not exist
SELECT sum(n) OVER (RANGE 1 PRECEDING) FROM w;
--> ERROR 42P20: RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column
SELECT sum(n) OVER () FROM w GROUP BY part;
--> ERROR 42803: column "w.n" must appear in the GROUP BY clause or be used in an aggregate function
DROP TABLE w;
