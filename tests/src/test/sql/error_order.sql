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
