-- A NULL operand makes a stable call unnecessary, but not an immutable one.
SELECT CASE NULL::timestamp WHEN to_date('2024-01-05 25:00', 'YYYY Day') THEN 1 ELSE 2 END;
--> 2
SELECT nullif(NULL::bigint, extract(fortnight FROM TIMESTAMP WITH TIME ZONE '2024-01-05 10:00'));
--> NULL
SELECT NULL::timestamp - to_date('Jan 5, 2024', 'DD Mon YYYY');
--> NULL
SELECT translate(format('%d', 'x'), NULL, 'a');
--> NULL
SELECT NULL::int + 1 / 0;
--> ERROR 22012: division by zero
SELECT translate(format('%s', 1 / 0), NULL, 'a');
--> ERROR 22012: division by zero
SELECT CASE '1 eon'::text::interval WHEN CASE WHEN false THEN interval '1 day' END THEN 1 ELSE 2 END;
--> 2
SELECT CASE make_timestamptz(2024, 3, 10, 3, 30, -1.25) WHEN NULL THEN 1 ELSE 2 END;
--> 2
