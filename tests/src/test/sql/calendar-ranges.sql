-- Filters on calendar functions, which become ranges of the scanned column.
CREATE TABLE calendar_events AS
SELECT i AS id, date '2023-12-01' + nullif(i / 20, 3)::integer AS day, timestamp '1969-11-01' + i * interval '47 minutes' AS local_time,
  timestamptz '2010-10-20 00:00+00' + i * interval '13 minutes' AS instant,
  CASE WHEN i = 7 THEN date '9999-12-31' WHEN i = 8 THEN date '0001-01-01' ELSE date '2024-01-01' + (i / 700)::integer END AS valid_to
FROM generate_series(1, 70000) AS t (i) WHERE i <= 4000 OR i % 7 = 0;
SELECT count(*), min(day), max(day) FROM calendar_events WHERE date_trunc('month', day) = date '2024-02-01';
--> 580|2024-02-01|2024-02-29
SELECT count(*), min(day), max(day) FROM calendar_events WHERE extract(month FROM day) = 2 AND extract(year FROM day) < 2027;
--> 740|2024-02-01|2026-02-28
SELECT count(*), min(day), max(day) FROM calendar_events WHERE to_char(day, 'Dy') = 'Mon' AND day < '2025-01-01';
--> 644|2023-12-11|2024-12-30
SELECT count(*) FROM calendar_events WHERE extract(year FROM day) = 1999;
--> 0
SELECT count(*) FROM calendar_events WHERE extract(year FROM day) > 1999;
--> 13409
SELECT count(*) FROM calendar_events WHERE coalesce(extract(year FROM day), 2024) = 2024;
--> 3964
SELECT count(*), min(local_time), max(local_time) FROM calendar_events WHERE to_char(local_time, 'YYYY-MM-DD') IN ('1969-12-31', '1970-01-02');
--> 61|1969-12-31 00:33:00|1970-01-02 23:50:00
SELECT count(*), min(local_time), max(local_time) FROM calendar_events WHERE local_time::date = '1969-12-31' AND extract(hour FROM local_time) > 20;
--> 3|1969-12-31 21:42:00|1969-12-31 23:16:00

-- It fails on a day that no row has.
SELECT count(*) FROM calendar_events WHERE 10 / (day - date '2023-12-04') > 1;
--> 100

-- The placeholders lie outside the days that are evaluated.
CREATE TABLE validities AS SELECT valid_to FROM calendar_events, generate_series(1, 6) AS t (i);
SELECT valid_to, count(*) FROM validities WHERE to_char(valid_to, 'MM-DD') IN ('12-31', '01-01') GROUP BY 1 ORDER BY 1;
--> 0001-01-01|6
--> 2024-01-01|4182
--> 9999-12-31|6

-- In 2010, this zone went back from 00:01 to 23:01 of the day before.
SET TIME ZONE 'America/St_Johns';
SELECT count(*), min(id), max(id) FROM calendar_events WHERE instant::date = '2010-11-06';
--> 115|1895|2009
SELECT count(*), min(id), max(id) FROM calendar_events WHERE date_trunc('week', instant) = '2010-11-08';
--> 776|2121|2896
SELECT count(*), min(id), max(id) FROM calendar_events WHERE instant::date = '2010-11-06' AND (instant AT TIME ZONE 'UTC')::date = '2010-11-07';
--> 16|1994|2009

-- This zone skipped 2011-12-30.
SET TIME ZONE 'Pacific/Apia';
SELECT count(*), min(id), max(id) FROM calendar_events WHERE to_char(instant, 'YYYY-MM-DD') = '2011-12-31';
--> 16|48342|48447
SELECT count(*), min(id), max(id) FROM calendar_events WHERE extract(doy FROM instant) = 363;
--> 31|7805|48335
