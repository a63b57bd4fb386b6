-- Window functions and frames.
CREATE TABLE w (id int, part text, n int, amount decimal(9,2), day date);
INSERT INTO w VALUES (1, 'a', 1, 1.50, '2026-01-01'), (2, 'a', 1, 2.00, '2026-01-02'), (3, 'a', 3, NULL, '2026-01-05'),
  (4, 'a', NULL, 4.25, NULL), (5, 'b', 2, 5.00, '2026-02-01'), (6, NULL, 7, 6.00, '2026-01-03');

SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER p, dense_rank() OVER p, percent_rank() OVER p, cume_dist() OVER p FROM w WINDOW p AS (PARTITION BY part ORDER BY n);
SELECT id, ntile(4) OVER o, lag(n) OVER o, lead(amount, 2, 0.25) OVER o, first_value(n) OVER o, nth_value(part, 5) OVER o FROM w WINDOW o AS (ORDER BY id);
SELECT id, sum(amount) OVER (), count(*) OVER (PARTITION BY part), sum(n) OVER (ORDER BY n), avg(amount) OVER (p ORDER BY id) FROM w WINDOW p AS (PARTITION BY part);
SELECT id, sum(n) OVER (ORDER BY id ROWS 1 PRECEDING), max(amount) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), last_value(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM w;
SELECT id, count(*) OVER (ORDER BY n DESC RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY amount RANGE 0.75 PRECEDING), sum(id) OVER (ORDER BY day RANGE '2 days' PRECEDING) FROM w;
SELECT id, sum(id) OVER (ORDER BY n NULLS FIRST GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW), count(*) FILTER (WHERE n < 3) OVER (ORDER BY id) FROM w;
SELECT part, sum(amount), round(100 * sum(amount) / sum(sum(amount)) OVER (), 2), rank() OVER (ORDER BY count(*) DESC) FROM w GROUP BY part;
SELECT id FROM w ORDER BY count(*) OVER (PARTITION BY part), id DESC LIMIT 3;
SELECT DISTINCT part, min(id) OVER (PARTITION BY part) FROM w;
SELECT id, total FROM (SELECT id, sum(id) OVER (PARTITION BY part) AS total FROM w) sums WHERE id > 3;
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY part ORDER BY amount DESC) AS position FROM w) ranked WHERE position <= 2;
SELECT id, rank() OVER (ORDER BY (SELECT count(*) FROM w x WHERE x.part = w.part)) IN (SELECT n FROM w WHERE n > 2) FROM w;

SELECT id FROM w WHERE rank() OVER () = 1;
SELECT 1 FROM w HAVING rank() OVER () = 1;
SELECT sum(rank() OVER ()) OVER () FROM w;
SELECT rank() FROM w;
SELECT rank() OVER missing FROM w;
SELECT sum(n) OVER (RANGE 1 PRECEDING) FROM w;
SELECT sum(n) OVER () FROM w GROUP BY part;
DROP TABLE w;
