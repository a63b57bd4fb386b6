-- Errors during execution, and the expressions that must not raise them.
CREATE TABLE e (id int, divisor int, word text, big bigint, amount decimal(5,2));
INSERT INTO e SELECT n, 1, n, n, n FROM generate_series(1, 99) n;
INSERT INTO e VALUES (100, 0, 'hundred', 9223372036854775807, 999.99);

SELECT id / divisor FROM e;
SELECT amount % divisor FROM e;
SELECT word::int FROM e;
SELECT big + id FROM e;
SELECT id * 21474837 FROM e;
SELECT big::smallint FROM e;
SELECT (amount + 0.01)::decimal(5,2) FROM e;
SELECT sum(id / divisor) FROM e GROUP BY id % 2;
SELECT count(*) FROM e a JOIN e b ON a.id = b.id / b.divisor;
SELECT '2026-02-30'::date;

SELECT sum(CASE WHEN divisor <> 0 THEN id / divisor ELSE -1 END) FROM e;
SELECT sum(CASE word WHEN 'hundred' THEN 100 ELSE word::int END) FROM e;
SELECT sum(coalesce(id, id / divisor)), sum(id / nullif(divisor, 0)) FROM e;
SELECT CASE WHEN false THEN 1 / 0 ELSE 2 END;
SELECT sum(id / divisor), max(word::int) FROM e WHERE divisor > 0;
SELECT count(*) FROM e WHERE divisor <> 0 AND id / divisor > 50;
SELECT divisor, CASE WHEN sum(divisor) > 0 THEN count(*) / sum(divisor) END FROM e GROUP BY divisor;
SELECT max(a.id / a.divisor) FROM e a JOIN e b ON a.id = b.id - 1;
DROP TABLE e;
