-- Joins on OR and BETWEEN run as hash joins, and still match each pair exactly once.
CREATE TABLE a AS SELECT n AS id, nullif(n % 37, 5) AS x, n % 11 AS y, 's' || nullif(n % 23, 3) AS s, n - 150 AS v, DATE '2024-01-01' + nullif(n * 7 % 200, 14) AS d, TIMESTAMP '2024-01-01' + n * INTERVAL '7 hours' AS t, (n * 0.37)::DECIMAL(9,2) AS m FROM generate_series(1, 300) n;
CREATE TABLE b AS SELECT n AS id, nullif(n * 3 % 50, 6)::BIGINT + 20 AS x, n % 13 + 9 AS y, 's' || n % 7 AS s, nullif(n * 5 - 200, 0) AS low, nullif(n * 5 - 202 + n % 17, 54) AS high, DATE '2024-01-01' + n * 3 AS d, TIMESTAMP '2024-01-01' + n * INTERVAL '29 hours' AS t, (n * 1.11)::DECIMAL(9,2) AS m FROM generate_series(1, 80) n;
INSERT INTO b (id, low, high) VALUES (81, 140, 2147483647), (82, -2147483648, -145);
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON a.x = b.x OR a.y = b.y;
--> 558|3527864
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON a.x = b.y OR a.y = b.y OR a.id = b.y;
--> 978|6016527
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON a.x IN (b.id, b.y);
--> 924|4561946
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON (a.s = b.s AND a.y = b.y) OR a.d = b.d OR (a.x = b.x AND a.id > b.id);
--> 297|1765708
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON a.id % 2 = b.id % 2 AND (a.s = b.s OR a.m = b.m);
--> 525|3170484
SELECT count(*), count(b.id), sum(a.id * b.id) FROM a LEFT JOIN b ON a.x = b.id OR a.x = b.y;
--> 940|924|4561946
SELECT count(*), count(b.id), sum(a.id * b.id) FROM a LEFT JOIN b ON (a.s = b.s OR a.x = b.x) AND a.id > b.id;
--> 1076|940|6269944
SELECT count(*), count(a.id), count(b.id) FROM a RIGHT JOIN b ON a.d = b.d OR a.x = b.x;
--> 318|308|318
SELECT count(*), count(b.id), count(c.id) FROM a LEFT JOIN b ON a.d = b.d OR a.x = b.x LEFT JOIN b c ON c.y = b.id OR c.id = a.id;
--> 738|624|475
SELECT count(*), sum(id) FROM a WHERE EXISTS (SELECT FROM b WHERE a.s = b.s OR a.x = b.x);
--> 173|26750
SELECT count(*), sum(id) FROM a WHERE NOT EXISTS (SELECT FROM (SELECT DISTINCT s, x FROM b) b WHERE a.s = b.s OR a.x = b.x);
--> 127|18400
SELECT EXISTS (SELECT FROM b WHERE a.y = b.y OR a.x = b.x), sum(id) FROM a GROUP BY 1;
--> f|19907
--> t|25243
SELECT sum((SELECT b.low FROM b WHERE b.id = a.id OR b.id + 100 = a.id)) FROM a;
--> -4294966616
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON a.v BETWEEN b.low AND b.high;
--> 457|3613852
SELECT count(*), sum(a.id * b.id) FROM b JOIN a ON b.low - 3 < a.v AND a.v - 0 < b.high AND b.low + 40 > a.v;
--> ERROR 22003: integer out of range
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON a.id % 2 = b.id % 2 AND a.v >= b.low AND a.v < b.high;
--> 213|1680822
SELECT count(*), count(b.id), sum(a.id * b.id) FROM a LEFT JOIN b ON a.v BETWEEN b.low AND b.high;
--> 492|457|3613852
SELECT count(*), count(a.id), sum(a.id * b.id) FROM b LEFT JOIN a ON a.v BETWEEN b.low AND b.high;
--> 484|457|3613852
SELECT count(*), count(a.id), sum(a.id * b.id) FROM b LEFT JOIN a ON a.d > b.d - 2 AND a.d <= b.d + 7;
--> 889|873|4287196
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON b.t BETWEEN a.t - INTERVAL '1 day 3 hours' AND a.t + INTERVAL '90 minutes';
--> 297|2163138
SELECT count(*), count(b.id), sum(a.id * b.id) FROM a LEFT JOIN b ON b.t BETWEEN a.t + INTERVAL '30 days' AND a.t + INTERVAL '1 month';
--> 300|106|529682
SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON b.m BETWEEN a.m - 0.75 AND a.m + 2;
--> 637|4134243
SELECT count(*) FROM a JOIN b ON b.d BETWEEN a.d + 3 AND a.d - 3;
--> 0
SELECT count(*), sum(id) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.d BETWEEN a.d AND a.d + 1);
--> 104|15593
SELECT count(*), sum(id) FROM a WHERE EXISTS (SELECT FROM b WHERE a.v > b.low AND a.v < b.high);
--> 231|35382
-- A derived key raises no error on a row that another part of the condition guards.
SELECT count(*), count(b.id) FROM a LEFT JOIN b ON a.y <> 0 AND 100 / a.y BETWEEN b.low AND b.high;
--> 520|493
SELECT count(*), count(b.id) FROM a LEFT JOIN b ON a.y + 9 > b.y AND 100 / a.y BETWEEN b.low AND b.high;
--> 354|216
SELECT count(*), count(b.id) FROM a LEFT JOIN b ON a.y = b.y OR (a.s = b.s AND 10 / (b.y - a.y) > 1);
--> 712|501
SELECT count(*) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE a.y = b.y OR (a.s = b.s AND 10 / (b.y - a.y) > 1));
--> 211
SELECT count(b.id) FROM a LEFT JOIN b ON 100 / a.y BETWEEN b.low AND b.high;
--> ERROR 22012: division by zero
DROP TABLE a, b;
