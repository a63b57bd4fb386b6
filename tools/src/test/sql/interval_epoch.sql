-- date_part adds the fields of an interval in floating point.
SELECT date_part('epoch', i - 0.95 * i)::text FROM (VALUES (INTERVAL '1 mon -1 day 00:00:01')) v (i);
--> 125280.04999999981
