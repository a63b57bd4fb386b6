-- FILTER is bound before the function is resolved.
SELECT max(true) FILTER (WHERE coalesce('t', 'no'));
--> ERROR 42804: argument of FILTER must be type boolean, not type text
SELECT max(true) FILTER (WHERE coalesce('t', 'no')) OVER ();
--> ERROR 42804: argument of FILTER must be type boolean, not type text

-- A number template is validated before an unsupported field is refused.
SELECT to_char(0.01, 'FM9EEEE');
--> ERROR 42601: "EEEE" is incompatible with other formats
SELECT to_char(0.01, '9EEEE9');
--> ERROR 42601: "EEEE" must be the last pattern used
SELECT to_char(0.01, '9V9.9');
--> ERROR 42601: cannot use "V" and decimal point together
SELECT to_number('1', '9.9V9');
--> ERROR 42601: cannot use "V" and decimal point together

-- An array's untyped literals are parsed before its casts are evaluated.
SELECT 1.000 <= ANY (ARRAY[5000000000, '1.50']::smallint[]);
--> ERROR 22P02: invalid input syntax for type smallint: "1.50"
SELECT 1.000 <= ANY (ARRAY['2', 5000000000]::smallint[]);
--> ERROR 22003: smallint out of range

-- An element that does not fit is an error only if the array is evaluated.
SELECT CASE WHEN 'a' LIKE 'a' THEN -1 WHEN -1 <> ANY (ARRAY[-1.00, '1.50']::decimal(12,12)[]) THEN 1 END;
--> -1
SELECT n = ANY (ARRAY[1, 5000000000]::smallint[]) FROM (VALUES (1), (1)) v (n);
--> ERROR 22003: smallint out of range
SELECT * FROM unnest(ARRAY[1, 5000000000]::smallint[]);
--> ERROR 22003: smallint out of range
SELECT count(*) FROM unnest(ARRAY[1, 5000000000]::smallint[]);
--> ERROR 22003: smallint out of range

-- A NULL argument does not hide the error of a constant argument.
SELECT to_char('2024-11-03'::timestamptz, '') || to_char('0.01'::decimal(9,2), 'FM9EEEE');
--> ERROR 42601: "EEEE" is incompatible with other formats
SELECT NULL::integer + (1 / 0 + 1);
--> ERROR 22012: division by zero
SELECT CASE WHEN 1 = 1 THEN 1 ELSE NULL::integer + 1 / 0 END;
--> 1

-- An immutable function of constants fails the statement even if no row reaches it.
CREATE TABLE digits (n int, z int);
INSERT INTO digits VALUES (1, 0), (2, 0);
SELECT CASE WHEN n > 0 THEN n ELSE 1 / 0 END FROM digits;
--> ERROR 22012: division by zero
SELECT coalesce(n, 5000000000::text::int) FROM digits;
--> ERROR 22003: value "5000000000" is out of range for type integer
SELECT n > 0 OR 1 / 0 = 1 FROM digits;
--> ERROR 22012: division by zero
SELECT 1 / 0 = 1 OR true;
--> ERROR 22012: division by zero
SELECT (n - 1 / 0) * NULL FROM digits;
--> ERROR 22012: division by zero
SELECT sum(n / z), sum(100000::smallint) FROM digits;
--> ERROR 22003: smallint out of range
SELECT NULL::int <> ANY (SELECT 1 / 0 FROM digits);
--> ERROR 22012: division by zero
SELECT count(*) FROM digits GROUP BY n, 1 / 0 HAVING 1 / 0 = NULL;
--> ERROR 22012: division by zero
SELECT CASE WHEN n < 0 THEN n::real IN (1e40, 1) END FROM digits;
--> ERROR 22003: "10000000000000000000000000000000000000000" is out of range for type real
SELECT n > 0 OR n >= ANY (ARRAY[5000000000, 1]::smallint[]) FROM digits;
--> ERROR 22003: smallint out of range
SELECT sum(1 / 0) FILTER (WHERE false) FROM digits;
--> ERROR 22012: division by zero
SELECT CASE WHEN n < 0 THEN date_trunc('doy', timestamp '2024-03-31') END FROM digits;
--> ERROR 22023: unit "doy" not recognized for type timestamp without time zone

-- It does not if a constant excludes it, or if its column is unused.
SELECT true OR 1 / 0 = 1, coalesce(n, 1, 1 / 0) FROM digits;
--> t|1
--> t|2
SELECT n FROM (SELECT n, 1 / 0 FROM digits) s;
--> 1
--> 2
SELECT EXISTS (SELECT 1 / 0 FROM digits);
--> t
SELECT CASE WHEN k = 1 THEN 1 ELSE 1 / 0 END FROM (SELECT 1 AS k) s;
--> 1
SELECT CASE WHEN false THEN (SELECT max(n) FROM digits WHERE n = 1 / 0) END;
--> NULL
CREATE VIEW invalid_column AS SELECT n, 1 / 0 AS quotient FROM digits;
SELECT n FROM invalid_column;
--> 1
--> 2

-- A stable function or a subquery waits for a row, and a NULL constant removes it.
SELECT CASE WHEN n < 0 THEN 1 / to_number('0', '9') END, CASE WHEN n < 0 THEN 'x'::text::date END FROM digits;
--> NULL|NULL
--> NULL|NULL
SELECT CASE WHEN n < 0 THEN 1 / (SELECT 0) END, CASE WHEN n < 0 THEN current_setting('TimeZone')::int END FROM digits;
--> NULL|NULL
--> NULL|NULL
SELECT max('x'::text::time) FILTER (WHERE n < 0) FROM digits;
--> NULL
SELECT date_bin('15 minutes', to_date('x', 'YYYY'), NULL::timestamp);
--> NULL

-- The implicit cast from DATE to TIMESTAMPTZ is stable too.
SELECT max(CASE WHEN n < 0 THEN date '2024-01-01' AT TIME ZONE 'Nowhere/Else' END) FROM digits;
--> NULL
SELECT max(CASE WHEN n < 0 THEN age(date '2024-01-02', date '2024-01-01') / 0 END) FROM digits;
--> NULL
SELECT max(CASE WHEN n < 0 THEN 1 / (date '2024-01-01' - date '2024-01-01') END) FROM digits;
--> ERROR 22012: division by zero
SELECT date_bin('15 minutes', 'x'::text::timestamptz, date '2024-01-01' AT TIME ZONE 'Nowhere/Else');
--> ERROR 22007: invalid input syntax for type timestamp with time zone: "x"

-- Operands that the result does not need, but that PostgreSQL always evaluates.
SELECT count((n * 1.5)::decimal(2,2)) FROM digits;
--> ERROR 22003: numeric field overflow
SELECT pg_typeof(n / z)::text FROM digits;
--> ERROR 22012: division by zero
SELECT n = ANY (ARRAY[n, n / z]) FROM digits;
--> ERROR 22012: division by zero
SELECT NULL::int < ANY (ARRAY[n / z]) FROM digits;
--> ERROR 22012: division by zero
SELECT (n / z, n) < (NULL, n) FROM digits;
--> ERROR 22012: division by zero
SELECT n / z = ANY ('{}') FROM digits;
--> ERROR 22012: division by zero
SELECT n FROM digits WHERE true < (n / z = 3);
--> ERROR 22012: division by zero
SELECT n FROM digits WHERE n / z > 9223372036854775807;
--> ERROR 22012: division by zero

-- Which of two errors is first.
SELECT position((n / z)::text IN sqrt(-n)::text) FROM digits;
--> ERROR 2201F: cannot take square root of a negative number
SELECT sum(n) OVER (ORDER BY n RANGE BETWEEN -1 PRECEDING AND NULL FOLLOWING) FROM digits;
--> ERROR 22004: frame ending offset must not be null

-- TIME shares a category with dates, so the missing cast is the first error.
SELECT coalesce(time '10:30', timestamp '2024-01-05');
--> ERROR 42846: COALESCE could not convert type timestamp without time zone to time without time zone

-- A USING column has modifiers only if both inputs declare them, so this value does not overflow.
CREATE TABLE merged_keys AS SELECT k FROM (SELECT n::decimal(3,2) AS k FROM digits) a LEFT JOIN (SELECT -('1'::decimal(3,2)) AS k) b USING (k);
INSERT INTO merged_keys VALUES (10.125);
TABLE merged_keys;
--> 1.00
--> 10.125
--> 2.00
