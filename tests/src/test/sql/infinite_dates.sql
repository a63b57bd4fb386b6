CREATE TABLE validity (id integer, d date, t timestamp, z timestamptz) DISTRIBUTED BY (d);
INSERT INTO validity VALUES (1, '-infinity', '-infinity', '-infinity'), (2, '2024-02-29', '2024-02-29 10:00', '2024-02-29 23:30+00'),
  (3, ' Infinity', 'infinity', 'INFINITY'), (4, NULL, NULL, NULL), (5, 'infinity', '1969-12-31 12:00', 'infinity'), (6, '2024-03-01', 'infinity', '2024-03-01+00');
SELECT id, d, t, z, d::text, isfinite(d), isfinite(t), isfinite(z) FROM validity ORDER BY d DESC, t;
--> ERROR 42702: ORDER BY "d" is ambiguous
SELECT id FROM validity ORDER BY t DESC NULLS LAST, id LIMIT 2;
--> 3
--> 6
SELECT id FROM validity ORDER BY z LIMIT 1;
--> 1
SELECT d, count(*), min(t), max(t), count(DISTINCT z) FROM validity GROUP BY d;
--> -infinity|1|-infinity|-infinity|1
--> 2024-02-29|1|2024-02-29 10:00:00|2024-02-29 10:00:00|1
--> 2024-03-01|1|infinity|infinity|1
--> NULL|1|NULL|NULL|0
--> infinity|2|1969-12-31 12:00:00|infinity|1
SELECT a.id, b.id FROM validity a JOIN validity b ON a.d = b.t;
--> 1|1
--> 3|3
--> 3|6
--> 5|3
--> 5|6
SELECT a.id, b.id FROM validity a JOIN validity b ON a.t = b.z AND a.d = b.d;
--> 1|1
--> 3|3
--> 3|5
SELECT id, least(d, '2024-01-01'), greatest(d, t), nullif(d, 'infinity'), coalesce(t, 'infinity') FROM validity;
--> 1|-infinity|-infinity|-infinity|-infinity
--> 2|2024-01-01|2024-02-29 10:00:00|2024-02-29|2024-02-29 10:00:00
--> 3|2024-01-01|infinity|NULL|infinity
--> 4|2024-01-01|NULL|NULL|infinity
--> 5|2024-01-01|infinity|NULL|1969-12-31 12:00:00
--> 6|2024-01-01|infinity|2024-03-01|infinity
-- Filters, by which scans also skip pages
SELECT id FROM validity WHERE d = TIMESTAMP 'infinity';
--> 3
--> 5
SELECT id FROM validity WHERE d > TIMESTAMP '-infinity' AND d < TIMESTAMP 'infinity';
--> 2
--> 6
SELECT id FROM validity WHERE d - 7 = 'infinity';
--> 3
--> 5
SELECT id FROM validity WHERE d + INTERVAL '7 days' <= DATE '-infinity';
--> 1
SELECT id FROM validity WHERE t::date IN ('infinity', '-infinity');
--> 1
--> 3
--> 6
SELECT id FROM validity WHERE t::date > '5000000-01-01';
--> 3
--> 6
-- Arithmetic and casts
SELECT id, d + 1, d - 2000000, t + INTERVAL '1 hour', t - INTERVAL '1 month', d + TIME '10:00' FROM validity;
--> 1|-infinity|-infinity|-infinity|-infinity|-infinity
--> 2|2024-03-01|3453-05-07 BC|2024-02-29 11:00:00|2024-01-29 10:00:00|2024-02-29 10:00:00
--> 3|infinity|infinity|infinity|infinity|infinity
--> 4|NULL|NULL|NULL|NULL|NULL
--> 5|infinity|infinity|1969-12-31 13:00:00|1969-11-30 12:00:00|infinity
--> 6|2024-03-02|3453-05-08 BC|infinity|infinity|2024-03-01 10:00:00
SELECT d - DATE '2024-01-01' FROM validity;
--> ERROR 22008: cannot subtract infinite dates
SELECT DATE '1970-01-01' - d FROM validity;
--> ERROR 22008: cannot subtract infinite dates
SELECT t - t FROM validity;
--> ERROR 22008: cannot subtract infinite timestamps
SELECT id, d - DATE '2024-01-01' FROM validity WHERE isfinite(d);
--> 2|59
--> 6|60
SELECT DATE '1970-01-01' + 2147483647;
--> ERROR 22008: date out of range
SET TIME ZONE 'Europe/Berlin';
SELECT id, d::timestamp, d::timestamptz, t::date, t::timestamptz, z::date, z::timestamp, z::text, z + INTERVAL '1 day' FROM validity;
--> 1|-infinity|-infinity|-infinity|-infinity|-infinity|-infinity|-infinity|-infinity
--> 2|2024-02-29 00:00:00|2024-02-29 00:00:00+01|2024-02-29|2024-02-29 10:00:00+01|2024-03-01|2024-03-01 00:30:00|2024-03-01 00:30:00+01|2024-03-02 00:30:00+01
--> 3|infinity|infinity|infinity|infinity|infinity|infinity|infinity|infinity
--> 4|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> 5|infinity|infinity|1969-12-31|1969-12-31 12:00:00+01|infinity|infinity|infinity|infinity
--> 6|2024-03-01 00:00:00|2024-03-01 00:00:00+01|infinity|infinity|2024-03-01|2024-03-01 01:00:00|2024-03-01 01:00:00+01|2024-03-02 01:00:00+01
SELECT id, t AT TIME ZONE 'Asia/Tokyo', z AT TIME ZONE 'PST', date_trunc('month', d), date_trunc('hour', z, 'UTC') FROM validity;
--> 1|-infinity|-infinity|-infinity|-infinity
--> 2|2024-02-29 02:00:00+01|2024-02-29 15:30:00|2024-02-01 00:00:00+01|2024-03-01 00:00:00+01
--> 3|infinity|infinity|infinity|infinity
--> 4|NULL|NULL|NULL|NULL
--> 5|1969-12-31 04:00:00+01|infinity|infinity|infinity
--> 6|infinity|2024-02-29 16:00:00|2024-03-01 00:00:00+01|2024-03-01 01:00:00+01
SET TIME ZONE 'UTC';
SELECT count(t::time), count(z::time) FROM validity WHERE t IS NOT NULL;
--> 2|2
-- Functions
SELECT id, extract(month FROM d), extract(hour FROM t), date_part('year', d), date_part('hour', d), date_part('epoch', z), date_part('dow', t) FROM validity;
--> 1|NULL|NULL|-Infinity|NULL|-Infinity|NULL
--> 2|2|10|2024|0|1709249400|4
--> 3|NULL|NULL|Infinity|NULL|Infinity|NULL
--> 4|NULL|NULL|NULL|NULL|NULL|NULL
--> 5|NULL|12|Infinity|NULL|Infinity|3
--> 6|3|NULL|2024|0|1709251200|NULL
SELECT extract(month FROM d), count(*) FROM validity GROUP BY 1;
--> 2|1
--> 3|1
--> NULL|4
SELECT extract(hour FROM d) FROM validity WHERE id = 1;
--> ERROR 0A000: unit "hour" not supported for type date
SELECT id, to_char(d, 'YYYY'), to_char(t, 'HH24'), date_bin('1 day', t, '2000-01-01') FROM validity;
--> 1|NULL|NULL|-infinity
--> 2|2024|10|2024-02-29 00:00:00
--> 3|NULL|NULL|infinity
--> 4|NULL|NULL|NULL
--> 5|NULL|12|1969-12-31 00:00:00
--> 6|2024|NULL|infinity
SELECT date_bin('1 day', TIMESTAMP '2000-01-01', 'infinity');
--> ERROR 22008: origin out of range
SELECT to_timestamp('Infinity'::float8), to_timestamp('-Infinity'::float8);
--> infinity|-infinity
SELECT id, sum(id) OVER (ORDER BY d RANGE BETWEEN '1 day' PRECEDING AND '1 month' FOLLOWING), sum(id) OVER (ORDER BY t DESC RANGE '1 day' PRECEDING) FROM validity;
--> 1|1|1
--> 2|8|2
--> 3|8|9
--> 4|4|4
--> 5|8|5
--> 6|8|9
SELECT id, g FROM validity, generate_series(t, '2024-03-02', '1 day') g WHERE id IN (2, 3);
--> 2|2024-02-29 10:00:00
--> 2|2024-03-01 10:00:00
CREATE TABLE closed_validity AS SELECT * FROM validity;
UPDATE closed_validity SET d = '2025-01-01' WHERE d = 'infinity';
DELETE FROM closed_validity WHERE d < '2000-01-01';
TABLE closed_validity;
--> 2|2024-02-29|2024-02-29 10:00:00|2024-02-29 23:30:00+00
--> 3|2025-01-01|infinity|infinity
--> 4|NULL|NULL|NULL
--> 5|2025-01-01|1969-12-31 12:00:00|infinity
--> 6|2024-03-01|infinity|2024-03-01 00:00:00+00
