CREATE TABLE spans (id integer, first_day date, last_day date, n integer, step integer, price decimal(6,2), note text);
INSERT INTO spans VALUES (1, '2024-01-30', '2024-02-02', 3, 1, 1.50, 'a'), (2, '2024-01-31', '2024-01-31', 3, 2, 0.25, 'b'),
  (3, '2024-02-03', '2024-02-01', 0, -1, 2, NULL), (4, NULL, '2024-02-01', NULL, 1, NULL, 'd'), (5, '2024-02-01', '2024-02-02', 2, 0, 1, 'e');
-- Subqueries as bounds
SELECT d::date, count(id) FROM generate_series((SELECT min(first_day) FROM spans), (SELECT max(first_day) FROM spans), INTERVAL '1 day') d
LEFT JOIN spans ON first_day = d GROUP BY 1 ORDER BY 1;
--> 2024-01-30|1
--> 2024-01-31|1
--> 2024-02-01|1
--> 2024-02-02|0
--> 2024-02-03|1
SELECT g, pg_typeof(g) FROM generate_series(4, (SELECT count(*) FROM spans)) g;
--> 4|bigint
--> 5|bigint
SELECT * FROM generate_series((SELECT 1), (SELECT n FROM spans WHERE id = 99));
SELECT * FROM generate_series(1, (SELECT n FROM spans));
--> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT count(*), sum(g), max(o) FROM generate_series(1, (SELECT 1000 * max(id) FROM spans)) WITH ORDINALITY s (g, o);
--> 5000|12502500|5000
WITH bounds AS (SELECT min(id) AS low, max(id) AS high FROM spans) SELECT g FROM bounds, generate_series(high, low, -2) g;
--> 1
--> 3
--> 5
-- Lateral references
SELECT id, note, g FROM spans, generate_series(1, n) g;
--> 1|a|1
--> 1|a|2
--> 1|a|3
--> 2|b|1
--> 2|b|2
--> 2|b|3
--> 5|e|1
--> 5|e|2
SELECT id, g, o FROM spans LEFT JOIN LATERAL generate_series(2, n) WITH ORDINALITY s (g, o) ON true;
--> 1|2|1
--> 1|3|2
--> 2|2|1
--> 2|3|2
--> 3|NULL|NULL
--> 4|NULL|NULL
--> 5|2|1
SELECT id, g FROM spans JOIN generate_series(1, n) g ON g <> id;
--> 1|2
--> 1|3
--> 2|1
--> 2|3
--> 5|1
--> 5|2
SELECT id, d FROM spans CROSS JOIN generate_series(first_day, last_day, '36 hours') d;
--> 1|2024-01-30 00:00:00+00
--> 1|2024-01-31 12:00:00+00
--> 1|2024-02-02 00:00:00+00
--> 2|2024-01-31 00:00:00+00
--> 5|2024-02-01 00:00:00+00
SELECT id, g FROM spans, generate_series(coalesce(price, 0), 2, 0.875) g;
--> 1|1.50
--> 2|0.25
--> 2|1.125
--> 2|2.000
--> 3|2.00
--> 4|0
--> 4|0.875
--> 4|1.750
--> 5|1.00
--> 5|1.875
SELECT id, a, b FROM spans, generate_series(1, n) a, generate_series(a, id) b;
--> 1|1|1
--> 2|1|1
--> 2|1|2
--> 2|2|2
--> 5|1|1
--> 5|1|2
--> 5|1|3
--> 5|1|4
--> 5|1|5
--> 5|2|2
--> 5|2|3
--> 5|2|4
--> 5|2|5
SELECT a, b FROM generate_series(1, 3) a, generate_series(a, 2) b;
--> 1|1
--> 1|2
--> 2|2
SELECT count(*) FROM spans, generate_series(1, id);
--> 15
SELECT id, (SELECT sum(g) FROM generate_series(1, n) g) FROM spans;
--> 1|6
--> 2|6
--> 3|NULL
--> 4|NULL
--> 5|3
SELECT id FROM spans WHERE id IN (SELECT g FROM generate_series(2, n) g);
--> 2
SELECT id, g FROM spans s, generate_series(id, (SELECT max(id) FROM spans t WHERE t.n = s.n)) g;
--> 1|1
--> 1|2
--> 2|2
--> 3|3
--> 5|5
SELECT s.id, g, t.note FROM spans s, generate_series(s.id, s.n) g, spans t WHERE t.id = g;
--> 1|1|a
--> 1|2|b
--> 1|3|NULL
--> 2|2|b
--> 2|3|NULL
-- A step of zero
SELECT id, g FROM spans, generate_series(1, n, step) g;
--> ERROR 22023: step size cannot equal zero
SELECT id, g FROM spans, generate_series(1, n, step) g WHERE step <> 0;
--> 1|1
--> 1|2
--> 1|3
--> 2|1
--> 2|3
--> 3|0
--> 3|1
SELECT * FROM generate_series(TIMESTAMP '2024-01-01', '2024-01-02', '0 days');
--> ERROR 22023: step size cannot equal zero
-- The ends of the integer types
SELECT g FROM generate_series((SELECT 2147483645), 2147483647, 2) g;
--> 2147483645
--> 2147483647
SELECT g FROM generate_series((SELECT -9223372036854775807), -9223372036854775807 - 1, -1) g;
--> -9223372036854775807
--> -9223372036854775808
-- Months are added to the previous value, and days in the session's time zone.
SELECT d FROM spans, generate_series(first_day::timestamp, '2024-05-01', '1 month') d WHERE id = 2;
--> 2024-01-31 00:00:00
--> 2024-02-29 00:00:00
--> 2024-03-29 00:00:00
--> 2024-04-29 00:00:00
SET TIME ZONE 'Europe/Berlin';
SELECT d FROM spans, generate_series(first_day + 59, last_day + 61, '1 day') d WHERE id = 2;
--> 2024-03-30 00:00:00+01
--> 2024-03-31 00:00:00+01
--> 2024-04-01 00:00:00+02
SET TIME ZONE 'UTC';
SELECT count(*) FROM generate_series(TIMESTAMP '2024-01-01', '2024-03-11', '1 minute');
--> 100801
PREPARE numbers (integer) AS SELECT id, g FROM spans, generate_series($1, n) g;
EXECUTE numbers (3);
--> 1|3
--> 2|3
DEALLOCATE numbers;
