-- A parameter takes its type from the use that PostgreSQL binds first.
CREATE TABLE timed_sales (id int, day date, sold_at timestamp);
INSERT INTO timed_sales VALUES (1, '2024-01-05', '2024-01-05 09:00'), (2, '2024-01-05', '2024-01-05 15:00');
PREPARE first_use_0 AS SELECT id, count(*) OVER (PARTITION BY day = $1::date) FROM timed_sales WHERE sold_at >= $1;
EXECUTE first_use_0 ('2024-01-05 12:00');
--> 2|1
PREPARE first_use_1 AS SELECT id, count(*) OVER w FROM timed_sales WHERE sold_at >= $1 WINDOW w AS (ORDER BY day - $1::date);
EXECUTE first_use_1 ('2024-01-05 12:00');
--> 2|1
PREPARE first_use_2 AS SELECT id, rank() OVER (PARTITION BY day = $1::date ORDER BY sold_at >= $1) FROM timed_sales;
EXECUTE first_use_2 ('2024-01-05 12:00');
--> 1|1
--> 2|2
PREPARE first_use_3 AS SELECT id, count(*) OVER (ORDER BY day - $1::date), rank() OVER w FROM timed_sales WINDOW w AS (ORDER BY sold_at >= $1);
EXECUTE first_use_3 ('2024-01-05 12:00');
--> 1|2|1
--> 2|2|2
PREPARE first_use_4 AS SELECT count(*), rank() OVER (ORDER BY day - $1::date) FROM timed_sales WHERE sold_at >= $1 GROUP BY day - $1::date;
EXECUTE first_use_4 ('2024-01-05 12:00');
--> 1|1
PREPARE first_use_5 AS SELECT id FROM timed_sales WHERE (id, $1::date) IN (SELECT id, day FROM timed_sales WHERE sold_at >= $1);
EXECUTE first_use_5 ('2024-01-05 12:00');
--> 2
PREPARE first_use_6 AS SELECT (1, $1::date) = (SELECT count(*), max(day) FROM timed_sales WHERE sold_at >= $1);
EXECUTE first_use_6 ('2024-01-05 12:00');
--> t
PREPARE first_use_7 AS SELECT id FROM timed_sales GROUP BY id, day - $1::date ORDER BY max(sold_at) < $1, id;
EXECUTE first_use_7 ('2024-01-05 12:00');
--> 1
--> 2
PREPARE first_use_8 AS SELECT id FROM timed_sales GROUP BY id, ROLLUP (day - $1::date) ORDER BY max(sold_at) < $1, id;
EXECUTE first_use_8 ('2024-01-05 12:00');
--> 1
--> 1
--> 2
--> 2
PREPARE first_use_9 AS SELECT count(*) FILTER (WHERE sold_at >= $1), day - $1::date FROM timed_sales GROUP BY ROLLUP (day - $1::date);
EXECUTE first_use_9 ('2024-01-05 12:00');
--> 1|0
--> 1|NULL
PREPARE first_use_10 AS SELECT percentile_disc(0) WITHIN GROUP (ORDER BY sold_at - $1) FILTER (WHERE day = $1::date) FROM timed_sales;
EXECUTE first_use_10 ('2024-01-05 12:00');
--> -03:00:00
PREPARE first_use_11 AS SELECT DISTINCT rank() OVER (ORDER BY sold_at >= $1) FROM timed_sales ORDER BY rank() OVER (ORDER BY sold_at >= $1);
EXECUTE first_use_11 ('2024-01-05 12:00');
--> 1
--> 2
PREPARE frame_offset AS SELECT id, sum(id) OVER (ORDER BY id * $1 ROWS $2 PRECEDING), lag(id, $3) OVER (ORDER BY id) FROM timed_sales;
EXECUTE frame_offset (-1, 1, 1);
--> 1|3|NULL
--> 2|2|1
PREPARE extended_window AS SELECT count(*) OVER (PARTITION BY sold_at >= $1), rank() OVER (w ORDER BY day - $1::date) FROM timed_sales WINDOW w AS (PARTITION BY id);
EXECUTE extended_window ('2024-01-05 12:00');
--> 1|1
--> 1|1
PREPARE unused_window AS SELECT rank() OVER (ORDER BY day - $1::date, sold_at >= $1) FROM timed_sales WINDOW w AS (ORDER BY sold_at >= $1);
EXECUTE unused_window ('2024-01-05 12:00');
--> 1
--> 2
-- OFFSET precedes LIMIT, and both precede the windows, of which the named ones come first with their frames.
PREPARE limited_ranks AS SELECT rank() OVER (ORDER BY 0.0 * $1, i / $1) FROM generate_series(2, 3) i ORDER BY 1 LIMIT $1;
EXECUTE limited_ranks (2);
--> 1
--> 1
PREPARE offset_first AS SELECT i FROM generate_series(1, 9) i ORDER BY 1 LIMIT 0.0 * $1 + 3 / $1 OFFSET $1;
EXECUTE offset_first (2);
--> 3
PREPARE named_frame AS SELECT rank() OVER (ORDER BY 0.0 * $1, i / $1), count(*) OVER w FROM generate_series(2, 3) i WINDOW w AS (ORDER BY i ROWS $1 PRECEDING);
EXECUTE named_frame (2);
--> 1|1
--> 1|2
DEALLOCATE ALL;
DROP TABLE timed_sales;
