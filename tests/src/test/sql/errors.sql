-- Errors during execution, and the expressions that must not raise them.
CREATE TABLE e (id int, divisor int, word text, big bigint, amount decimal(5,2));
INSERT INTO e SELECT n, 1, n, n, n FROM generate_series(1, 99) n;
INSERT INTO e VALUES (100, 0, 'hundred', 9223372036854775807, 999.99);

SELECT id / divisor FROM e;
--> ERROR 22012: division by zero
SELECT amount % divisor FROM e;
--> ERROR 22012: division by zero
SELECT word::int FROM e;
--> ERROR 22P02: invalid input syntax for type integer: "hundred"
SELECT big + id FROM e;
--> ERROR 22003: bigint out of range
SELECT id * 21474837 FROM e;
--> ERROR 22003: integer out of range
SELECT big::smallint FROM e;
--> ERROR 22003: smallint out of range
SELECT (amount + 0.01)::decimal(5,2) FROM e;
--> ERROR 22003: numeric field overflow
SELECT sum(id / divisor) FROM e GROUP BY id % 2;
--> ERROR 22012: division by zero
SELECT count(*) FROM e a JOIN e b ON a.id = b.id / b.divisor;
--> ERROR 22012: division by zero
SELECT '2026-02-30'::date;
--> ERROR 22008: date/time field value out of range: "2026-02-30"

SELECT sum(CASE WHEN divisor <> 0 THEN id / divisor ELSE -1 END) FROM e;
--> 4949
SELECT sum(CASE word WHEN 'hundred' THEN 100 ELSE word::int END) FROM e;
--> 5050
SELECT sum(coalesce(id, id / divisor)), sum(id / nullif(divisor, 0)) FROM e;
--> 5050|4950
SELECT CASE WHEN false THEN 1 / 0 ELSE 2 END;
--> 2
SELECT sum(id / divisor), max(word::int) FROM e WHERE divisor > 0;
--> 4950|99
SELECT count(*) FROM e WHERE divisor <> 0 AND id / divisor > 50;
--> 49
SELECT divisor, CASE WHEN sum(divisor) > 0 THEN count(*) / sum(divisor) END FROM e GROUP BY divisor;
--> 0|NULL
--> 1|1
SELECT max(a.id / a.divisor) FROM e a JOIN e b ON a.id = b.id - 1;
--> 99
DROP TABLE e;
