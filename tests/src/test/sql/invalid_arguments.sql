-- An invalid argument raises PostgreSQL's error, and only where PostgreSQL raises it.
SELECT 'b' LIKE 'a\', 'a' LIKE 'a\';
--> f|f
SELECT 'ab' LIKE 'a\';
--> ERROR 22025: LIKE pattern must not end with escape character
SELECT 'a' LIKE '%_\';
--> ERROR 22025: LIKE pattern must not end with escape character
SELECT extract(fortnight FROM NULL::date), coalesce(1, extract(fortnight FROM INTERVAL '1 day'));
--> NULL|1
SELECT extract(fortnight FROM DATE '2024-01-05');
--> ERROR 22023: unit "fortnight" not recognized for type date
SELECT '90'::date;
--> ERROR 22008: date/time field value out of range: "90"
SELECT '36:00'::timestamp;
--> ERROR 22008: date/time field value out of range: "36:00"
SELECT '2024-01-31' - DATE '2024-01-05';
--> 26
SELECT count(*) OVER (ORDER BY 1::real RANGE 'NaN'::float8 PRECEDING);
--> ERROR 22013: invalid preceding or following size in window function
SELECT INTERVAL '1 day' + '2024-01-31';
--> ERROR 22007: invalid input syntax for type interval: "2024-01-31"
