-- A qualifier gives the unit of a literal's last number, and drops the smaller fields of any value.
SELECT '90'::INTERVAL MINUTE, CAST('90' AS INTERVAL HOUR), INTERVAL '1.5' DAY, INTERVAL '1-11' YEAR;
--> 01:30:00|90:00:00|1 day|1 year
SELECT INTERVAL '1:30' MINUTE TO SECOND, INTERVAL '1:30' HOUR TO SECOND, INTERVAL '1:30.5', INTERVAL '3 4' DAY TO HOUR;
--> 00:01:30|01:30:00|00:01:30.5|3 days 04:00:00
SELECT INTERVAL(1) '-1.25 seconds', INTERVAL '1 02:03:04.567' DAY TO SECOND(2), '1 02:03:04'::INTERVAL DAY TO MINUTE;
--> -00:00:01.3|1 day 02:03:04.57|1 day 02:03:00
SELECT INTERVAL '3 4' SECOND;
--> ERROR 22007: invalid input syntax for type interval: "3 4"
SELECT INTERVAL '1-12';
--> ERROR 22015: interval field value out of range: "1-12"

CREATE TABLE durations (input text, duration INTERVAL DAY TO SECOND);
INSERT INTO durations VALUES ('90', '14 mons 3 days 04:05:06.789'), ('-1:30', '-100:00:00.5'), (NULL, NULL);
SELECT input::INTERVAL MINUTE, duration::INTERVAL YEAR, duration::INTERVAL DAY, duration::INTERVAL(0) FROM durations;
--> -01:30:00|00:00:00|00:00:00|-100:00:01
--> 00:01:00|1 year|1 year 2 mons 3 days|1 year 2 mons 3 days 04:05:07
--> NULL|NULL|NULL|NULL
SELECT duration FROM (SELECT duration::INTERVAL HOUR FROM durations) s;
--> -100:00:00
--> 1 year 2 mons 3 days 04:00:00
--> NULL
