-- Filters on ranks, which drop rows before the window sorts them.
CREATE TABLE rank_rows AS
SELECT i AS id, CASE WHEN i % 4 = 0 THEN NULL WHEN i % 4 = 1 THEN 7 ELSE i % 37 END AS hot, 'p' || i % 3 AS part,
       nullif(i * 7919 % 61 - 30, 5) AS key, CASE WHEN i % 9 > 0 THEN (i * 31 % 97 / 4.0 - 8)::decimal(9,2) END AS amount,
       CASE i % 23 WHEN 0 THEN 'NaN'::float8 WHEN 1 THEN '-Infinity' WHEN 2 THEN NULL WHEN 3 THEN 0 ELSE (i * 53 % 41 - 20) * 2.5 ^ (i % 5) END AS measure,
       DATE '2026-01-01' + i * 13 % 50 AS day, 'code-000' || i * 17 % 29 AS code
FROM generate_series(1, 240) i;

SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, row_number() OVER (PARTITION BY hot ORDER BY key DESC, id) AS n FROM rank_rows) t WHERE n = 1;
--> 38|4099|4099
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, row_number() OVER (PARTITION BY part ORDER BY code, id) AS n FROM rank_rows) t WHERE n BETWEEN 2 AND 5;
--> 12|1563|5406
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, rank() OVER (PARTITION BY part ORDER BY day) AS n FROM rank_rows) t WHERE n < 2;
--> 4|500|500
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, rank() OVER (PARTITION BY hot ORDER BY amount NULLS FIRST) AS n FROM rank_rows) t WHERE 4 >= n;
--> 130|15755|34094
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, dense_rank() OVER (PARTITION BY code ORDER BY measure DESC) AS n FROM rank_rows) t WHERE n IN (1, 3);
--> 58|6786|13282
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, dense_rank() OVER (ORDER BY amount / 3) AS n FROM rank_rows) t WHERE n <= 4 AND key > 0;
--> 4|432|1052
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, row_number() OVER (PARTITION BY hot ORDER BY id) AS n FROM rank_rows) t WHERE n <= 2 OR key IS NULL;
--> 79|5829|16639
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, row_number() OVER (PARTITION BY hot ORDER BY id) AS n FROM rank_rows) t WHERE n <= key;
--> 69|7011|27823
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, row_number() OVER (PARTITION BY hot ORDER BY id) AS n FROM rank_rows) t WHERE NOT n > 0;
--> 0|NULL|NULL
SELECT count(*), sum(id), sum(id * n) FROM (SELECT *, rank() OVER (PARTITION BY hot) AS n FROM rank_rows) t WHERE n = 1;
--> 240|28920|28920
SELECT count(*), sum(n) FROM (SELECT *, row_number() OVER (PARTITION BY measure) AS n FROM rank_rows) t WHERE n <= 2;
--> 193|235
SELECT count(*), sum(id * a), sum(id * b) FROM (SELECT id, rank() OVER w AS a, dense_rank() OVER w AS b FROM rank_rows WINDOW w AS (PARTITION BY part ORDER BY key)) t WHERE b <= 3;
--> 11|2631|2548
-- These calls read the rows beyond the limit.
SELECT id, following, total FROM (SELECT id, row_number() OVER w AS n, lead(id) OVER w AS following, count(*) OVER (PARTITION BY part) AS total
                                  FROM rank_rows WINDOW w AS (PARTITION BY part ORDER BY key, id)) t WHERE n = 1;
--> 122|11|80
--> 183|72|80
--> 61|133|80
SELECT id, total FROM (SELECT id, sum(key) OVER (PARTITION BY hot) AS total, row_number() OVER (PARTITION BY part ORDER BY id DESC) AS n FROM rank_rows) t WHERE n = 1;
--> 238|-32
--> 239|17
--> 240|25
SELECT DISTINCT ON (part) part, code, id FROM rank_rows ORDER BY part, code DESC, id;
--> p0|code-0009|21
--> p1|code-0009|79
--> p2|code-0009|50
