-- A session's zone is a region or a POSIX offset. Elsewhere, an abbreviation takes precedence.
CREATE TABLE events (instant timestamptz);
INSERT INTO events VALUES ('2024-06-30 22:30+00'), ('2024-01-31 22:30+00');

SET TIME ZONE 'CET';
SELECT instant, instant::date, instant::timestamp, date_trunc('day', instant), to_char(instant, 'TZ'),
  instant AT TIME ZONE 'CET', date_trunc('day', instant, 'CET') FROM events;
--> 2024-01-31 23:30:00+01|2024-01-31|2024-01-31 23:30:00|2024-01-31 00:00:00+01|CET|2024-01-31 23:30:00|2024-01-31 00:00:00+01
--> 2024-07-01 00:30:00+02|2024-07-01|2024-07-01 00:30:00|2024-07-01 00:00:00+02|CEST|2024-06-30 23:30:00|2024-06-30 01:00:00+02
SELECT TIMESTAMPTZ '2024-07-01 12:00 CET', TIMESTAMPTZ '2024-07-01 12:00', TIMESTAMPTZ '2024-07-01 12:00 UTC+3';
--> 2024-07-01 13:00:00+02|2024-07-01 12:00:00+02|2024-07-01 17:00:00+02
SET TIME ZONE 'eet';
SELECT instant, current_setting('TimeZone') FROM events;
--> 2024-02-01 00:30:00+02|EET
--> 2024-07-01 01:30:00+03|EET
SET TIME ZONE 'EST';
SELECT instant, to_char(instant, 'TZ') FROM events;
--> 2024-01-31 17:30:00-05|EST
--> 2024-06-30 17:30:00-05|EST
SET TIME ZONE 'GMT+3';
SELECT instant, to_char(instant, 'TZ') FROM events;
--> 2024-01-31 19:30:00-03|GMT
--> 2024-06-30 19:30:00-03|GMT
SET TIME ZONE 16;
SELECT instant, to_char(instant, 'TZ'), current_setting('TimeZone') FROM events;
--> 2024-02-01 14:30:00+16|+16|<+16>-16
--> 2024-07-01 14:30:00+16|+16|<+16>-16
SET TIME ZONE 'America/Sao_Paulo';
SELECT to_char(instant, 'TZ') FROM events;
--> -03
--> -03
SET TIME ZONE 'UTC';
SELECT instant AT TIME ZONE 'JST-9', instant AT TIME ZONE '+05:30', instant AT TIME ZONE 'NZDT',
  instant AT TIME ZONE 'WET', instant AT TIME ZONE INTERVAL '-08:00' FROM events;
--> 2024-02-01 07:30:00|2024-01-31 17:00:00|2024-02-01 11:30:00|2024-01-31 22:30:00|2024-01-31 14:30:00
--> 2024-07-01 07:30:00|2024-06-30 17:00:00|2024-07-01 11:30:00|2024-06-30 22:30:00|2024-06-30 14:30:00
SELECT instant AT TIME ZONE '+0530' FROM events;
--> ERROR 22023: time zone "+0530" not recognized
SELECT TIMESTAMPTZ '2024-07-01 12:00+16';
--> ERROR 22009: time zone displacement out of range: "2024-07-01 12:00+16"

-- The clock advances within a statement.
SELECT count(DISTINCT clock_timestamp()) > 1 FROM generate_series(1, 20000);
--> t

-- An offset in make_timestamptz counts eastward.
SELECT name, make_timestamptz(2024, 7, 1, 12, 0, 0, name) FROM (VALUES ('+03'), ('UTC+3'), ('CET'), ('Europe/Berlin')) v (name);
--> +03|2024-07-01 09:00:00+00
--> CET|2024-07-01 11:00:00+00
--> Europe/Berlin|2024-07-01 10:00:00+00
--> UTC+3|2024-07-01 15:00:00+00
SELECT input, input::timestamptz FROM (VALUES ('240105'), ('20240105T101112+02'), ('Fri Jan 5 10:00:00 PST 2024'),
  ('Friday, 5 Jan 2024 10:00:00 +0100')) v (input);
--> 20240105T101112+02|2024-01-05 08:11:12+00
--> 240105|2024-01-05 00:00:00+00
--> Fri Jan 5 10:00:00 PST 2024|2024-01-05 18:00:00+00
--> Friday, 5 Jan 2024 10:00:00 +0100|2024-01-05 09:00:00+00
