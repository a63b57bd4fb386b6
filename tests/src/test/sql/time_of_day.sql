CREATE TABLE shifts (id integer, starts time, ends time without time zone, day date, logged timestamptz) DISTRIBUTED BY (starts) SORTED BY (ends);
INSERT INTO shifts VALUES (1, '08:00', '16:30:15.25', '2024-03-30', '2024-03-30 23:30+00'), (2, '10:00 PM', '06:00', '2024-03-31', '2024-07-01 12:00:00.5+00'),
  (3, '00:00', '24:00', '1969-12-31', '1969-12-31 23:59:59.999999+00'), (4, NULL, '080000', NULL, NULL);
INSERT INTO shifts (id, starts, ends) SELECT 5, TIMESTAMP '2024-01-01 08:00', INTERVAL '-1 hour';
SELECT id, starts, ends, pg_typeof(ends), ends::text || '|' FROM shifts ORDER BY ends DESC;
--> 3|00:00:00|24:00:00|time without time zone|24:00:00|
--> 5|08:00:00|23:00:00|time without time zone|23:00:00|
--> 1|08:00:00|16:30:15.25|time without time zone|16:30:15.25|
--> 4|NULL|08:00:00|time without time zone|08:00:00|
--> 2|22:00:00|06:00:00|time without time zone|06:00:00|
SELECT id FROM shifts WHERE ends BETWEEN '06:00' AND '16:30:15.25' AND starts IN ('08:00', '22:00');
--> 1
--> 2
SELECT a.id, b.id FROM shifts a JOIN shifts b ON a.starts = b.ends;
--> 1|4
--> 5|4
SELECT starts, count(*), min(ends), max(ends), sum(ends), avg(ends) FROM shifts GROUP BY starts;
--> 00:00:00|1|24:00:00|24:00:00|24:00:00|24:00:00
--> 08:00:00|2|16:30:15.25|23:00:00|39:30:15.25|19:45:07.625
--> 22:00:00|1|06:00:00|06:00:00|06:00:00|06:00:00
--> NULL|1|08:00:00|08:00:00|08:00:00|08:00:00
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY ends), percentile_disc(0.3) WITHIN GROUP (ORDER BY ends) FROM shifts;
--> 09:42:03.05|08:00:00
SELECT id, lag(ends, 1, '01:00') OVER (ORDER BY ends), sum(ends) OVER (ORDER BY ends) FROM shifts;
--> 1|08:00:00|30:30:15.25
--> 2|01:00:00|06:00:00
--> 3|23:00:00|77:30:15.25
--> 4|06:00:00|14:00:00
--> 5|16:30:15.25|53:30:15.25
-- Arithmetic
SELECT id, ends - starts, starts + INTERVAL '1 mon 3 hours', starts - INTERVAL '9 hours', '90 min' + ends, ends - '01:00', starts * 2, -starts FROM shifts;
--> 1|08:30:15.25|11:00:00|23:00:00|18:00:15.25|15:30:15.25|16:00:00|-08:00:00
--> 2|-16:00:00|01:00:00|13:00:00|07:30:00|05:00:00|44:00:00|-22:00:00
--> 3|24:00:00|03:00:00|15:00:00|01:30:00|23:00:00|00:00:00|00:00:00
--> 4|NULL|NULL|NULL|09:30:00|07:00:00|NULL|NULL
--> 5|15:00:00|11:00:00|23:00:00|00:30:00|22:00:00|16:00:00|-08:00:00
SELECT id, day + ends, ends + day, day - ends, logged + starts, starts < INTERVAL '9 hours' FROM shifts;
--> 1|2024-03-30 16:30:15.25|2024-03-30 16:30:15.25|2024-03-29 07:29:44.75|2024-03-31 07:30:00+00|t
--> 2|2024-03-31 06:00:00|2024-03-31 06:00:00|2024-03-30 18:00:00|2024-07-02 10:00:00.5+00|f
--> 3|1970-01-01 00:00:00|1970-01-01 00:00:00|1969-12-30 00:00:00|1969-12-31 23:59:59.999999+00|t
--> 4|NULL|NULL|NULL|NULL|NULL
--> 5|NULL|NULL|NULL|NULL|t
SELECT starts + ends FROM shifts;
--> ERROR 42725: operator is not unique: time without time zone + time without time zone
SELECT starts + 1 FROM shifts;
--> ERROR 42883: operator does not exist: time without time zone + integer
SELECT starts = day FROM shifts;
--> ERROR 42883: operator does not exist: time without time zone = date
-- Functions
SELECT extract(hour FROM ends), extract(second FROM ends), extract(milliseconds FROM ends), extract(epoch FROM ends), date_part('minute', ends) FROM shifts;
--> 16|15.250000|15250.000|59415.250000|30
--> 23|0.000000|0.000|82800.000000|0
--> 24|0.000000|0.000|86400.000000|0
--> 6|0.000000|0.000|21600.000000|0
--> 8|0.000000|0.000|28800.000000|0
SELECT extract(day FROM ends) FROM shifts;
--> ERROR 0A000: unit "day" not supported for type time without time zone
SELECT to_char(ends, 'HH12:MI:SS.MS AM'), date_trunc('hour', ends), make_time(id, 2, 3.5) FROM shifts;
--> 04:30:15.250 PM|16:00:00|01:02:03.5
--> 06:00:00.000 AM|06:00:00|02:02:03.5
--> 08:00:00.000 AM|08:00:00|04:02:03.5
--> 11:00:00.000 PM|23:00:00|05:02:03.5
--> 12:00:00.000 AM|24:00:00|03:02:03.5
SELECT make_time(24, 0, 1);
--> ERROR 22008: time field value out of range: 24:00:01
-- The seconds are rounded to microseconds before their range is checked.
SELECT make_timestamp(2024, 3, 10, 2, 30, -5e-20), make_timestamp(2024, 3, 10, 2, 30, 60.0000001);
--> 2024-03-10 02:30:00|2024-03-10 02:31:00
SELECT make_timestamp(2024, 3, 10, 2, 30, -1);
--> ERROR 22008: time field value out of range: 2:30:-1
-- Casts and input
SET TIME ZONE 'Europe/Berlin';
SELECT id, logged::time, logged::timestamp::time, ends::interval FROM shifts;
--> 1|00:30:00|00:30:00|16:30:15.25
--> 2|14:00:00.5|14:00:00.5|06:00:00
--> 3|00:59:59.999999|00:59:59.999999|24:00:00
--> 4|NULL|NULL|08:00:00
--> 5|NULL|NULL|23:00:00
SET TIME ZONE 'UTC';
SELECT day::time FROM shifts;
--> ERROR 42846: cannot cast type date to time without time zone
SELECT starts::timestamp FROM shifts;
--> ERROR 42846: cannot cast type time without time zone to timestamp without time zone
SELECT TIME '4:5', TIME '0405', TIME '05:06.7', TIME '23:59:60', TIME '12:30 AM', TIME '04:05:06.7891239-08', TIME '2024-07-05 10:00 Europe/Paris', TIME 'allballs';
--> 04:05:00|04:05:00|00:05:06.7|24:00:00|00:30:00|04:05:06.789124|10:00:00|00:00:00
SELECT TIME '24:00:01';
--> ERROR 22008: date/time field value out of range: "24:00:01"
SELECT TIME '2024-01-05';
--> ERROR 22007: invalid input syntax for type time: "2024-01-05"
SELECT TIME '04:05 Europe/Paris';
--> ERROR 22007: invalid input syntax for type time: "04:05 Europe/Paris"
SELECT TIME 'noon';
--> ERROR 22007: invalid input syntax for type time: "noon"
SELECT oid, typname, typlen, typcategory, typarray, format_type(oid, NULL) FROM pg_type WHERE oid = 'time'::regtype;
--> 1083|time|8|D|1183|time without time zone

-- NULLIF returns its first argument as the comparison converts it.
SELECT pg_typeof(nullif(time '10:30', interval '100 hours'))::text, nullif(time '10:30', interval '1 hour') + interval '14 hours';
--> interval|24:30:00
SELECT coalesce(starts, day) FROM shifts;
--> ERROR 42846: COALESCE could not convert type date to time without time zone
SELECT starts FROM shifts UNION SELECT INTERVAL '1 hour';
--> ERROR 42804: UNION types time without time zone and interval cannot be matched
INSERT INTO shifts (starts) SELECT day FROM shifts;
--> ERROR 42804: column "starts" is of type time without time zone but expression is of type date
SELECT * FROM generate_series(TIME '01:00', TIME '02:00', INTERVAL '1 hour');
--> ERROR 42883: function generate_series(time without time zone, time without time zone, interval) does not exist
SELECT localtime = now()::time, pg_typeof(localtime), "time"(logged) FROM shifts WHERE id = 2;
--> t|time without time zone|12:00:00.5
SELECT column_name, data_type, udt_name, datetime_precision FROM information_schema.columns WHERE table_name = 'shifts' AND column_name = 'ends';
--> ends|time without time zone|time|6

-- A frame does not wrap at midnight, and ignores the months and days of its offset.
SELECT id, count(*) OVER (ORDER BY ends RANGE BETWEEN INTERVAL '7 hours' PRECEDING AND '-1 day 7 hours' FOLLOWING),
  count(*) OVER (ORDER BY starts DESC RANGE BETWEEN '1 month' PRECEDING AND INTERVAL '2562047788 hours' FOLLOWING) FROM shifts;
--> 1|2|3
--> 2|2|4
--> 3|2|1
--> 4|2|1
--> 5|3|3
SELECT count(*) OVER (ORDER BY ends RANGE '1 day -1 hour' PRECEDING) FROM shifts;
--> ERROR 22013: invalid preceding or following size in window function

-- The hour 24 is in the domain of a grouping key, and sums that wrap keep no order.
SELECT extract(hour FROM ends), ends + INTERVAL '2 hours', count(*) FROM shifts GROUP BY 1, 2;
--> 16|18:30:15.25|1
--> 23|01:00:00|1
--> 24|02:00:00|1
--> 6|08:00:00|1
--> 8|10:00:00|1
SELECT id FROM shifts ORDER BY ends + INTERVAL '2 hours' LIMIT 2;
--> 5
--> 3
CREATE TABLE arrivals AS SELECT n, TIME '00:00' + n * INTERVAL '37.5 seconds' AS arrival, TIMESTAMP '2024-01-01' + n * INTERVAL '7 minutes' AS logged FROM generate_series(1, 3000) n;
SELECT s.id, count(*), min(arrival), max(arrival) FROM shifts s JOIN arrivals v ON arrival BETWEEN ends - INTERVAL '90 minutes' AND ends + INTERVAL '90 minutes' GROUP BY 1;
--> 1|288|15:00:37.5|18:00:00
--> 2|554|04:30:00|07:30:00
--> 4|362|06:30:00|09:30:00
SELECT s.id, count(*) FROM shifts s JOIN arrivals v ON arrival - ends < INTERVAL '1 hour' AND arrival - ends >= INTERVAL '-1 hour' GROUP BY 1;
--> 1|192
--> 2|384
--> 3|96
--> 4|217
--> 5|192
SELECT count(*), count(DISTINCT a.arrival) FROM arrivals a JOIN arrivals b ON a.arrival = b.logged::time;
--> 786|288
SELECT count(*) FROM arrivals WHERE logged::time BETWEEN '09:00' AND '10:00' AND arrival > INTERVAL '1 hour';
--> 113
SELECT count(*) FROM arrivals WHERE arrival IN (SELECT ends - starts FROM shifts) OR arrival = ANY ('{00:01:15,01:00}');
--> 5
UPDATE shifts SET starts = starts + '5 hours' WHERE ends < '09:00';
DELETE FROM shifts WHERE starts = '00:00';
ALTER TABLE shifts ADD COLUMN pause time(6);
SELECT id, starts, pause FROM shifts;
--> 1|08:00:00|NULL
--> 2|03:00:00|NULL
--> 4|NULL|NULL
--> 5|08:00:00|NULL
