-- date_part adds the fields of an interval in floating point.
SELECT date_part('epoch', i - 0.95 * i)::text FROM (VALUES (INTERVAL '1 mon -1 day 00:00:01')) v (i);
--> 125280.04999999981
SELECT date_part('second', i)::text, date_part('second', -i)::text, date_part('second', TIMESTAMP '2024-01-01' + i)::text,
  date_part('milliseconds', i)::text
FROM (VALUES (INTERVAL '1.118 s'), (INTERVAL '1.128003 s')) v (i) ORDER BY i;
--> 1.1179999999999999|-1.1179999999999999|1.1179999999999999|1118
--> 1.128003|-1.128003|1.128003|1128.003
