-- Scans test a column of runs once per run, which must not change any answer.
CREATE TABLE run_rows (sold date, id integer, day_number integer, zero integer, shift text, block integer);

INSERT INTO run_rows
SELECT DATE '2024-01-01' + i / 2000, i, i / 2000, 0, 'shift ' || (i / 1000 % 3), nullif(i / 4000 % 4, 1)
FROM generate_series(0, 39999) AS s(i);

SELECT count(*), sum(id) FROM run_rows WHERE day_number IN (0, 3, 19);
--> 6000|93997000

SELECT count(*) FROM run_rows WHERE shift = 'shift 1' AND day_number >= 10 AND zero = 0;
--> 6000

SELECT count(*) FROM run_rows WHERE block IS NULL AND id >= 5000;
--> 11000

SELECT count(*) BETWEEN 19000 AND 21000, count(DISTINCT id / 64) FROM run_rows WHERE random() < CASE zero WHEN 0 THEN 0.5::float8 END;
--> t|625
