-- Decimals of different scales keep their own digits in every operator.
CREATE TABLE priced (id int, k int, price numeric(9,2), rate numeric(6,3), wide numeric(30,1));
INSERT INTO priced VALUES (1, 1, 1.50, 0.125, 5), (2, 1, NULL, 2, NULL), (3, 2, NULL, NULL, 12345678901234567890123456789.5), (4, 3, -4, NULL, -1), (5, 3, 7.25, 7.25, NULL), (6, NULL, NULL, -3.5, 0.5);
SELECT id, 'EUR ' || coalesce(price, 0), coalesce(price, rate, id), coalesce(price, '0.5'), coalesce(wide, price) FROM priced ORDER BY id;
--> 1|EUR 1.50|1.50|1.50|5.0
--> 2|EUR 0|2.000|0.5|NULL
--> 3|EUR 0|3|0.5|12345678901234567890123456789.5
--> 4|EUR -4.00|-4.00|-4.00|-1.0
--> 5|EUR 7.25|7.25|7.25|7.25
--> 6|EUR 0|-3.500|0.5|0.5
SELECT id, CASE WHEN k = 1 THEN price WHEN k = 3 THEN rate ELSE 0 END, CASE k WHEN 1 THEN 1 WHEN 2 THEN 2.50 END FROM priced ORDER BY id;
--> 1|1.50|1
--> 2|NULL|1
--> 3|0|2.50
--> 4|NULL|NULL
--> 5|7.250|NULL
--> 6|0|NULL
SELECT id, greatest(price, 0), least(price, rate), greatest(rate, price, 1.0), greatest(k, id), least(k, NULL), nullif(id, 1.0), nullif(price, 1.500) FROM priced ORDER BY id;
--> 1|1.50|0.125|1.50|1|1|NULL|NULL
--> 2|0|2.000|2.000|2|1|2|NULL
--> 3|0|NULL|1.0|3|2|3|NULL
--> 4|0|-4.00|1.0|4|3|4|-4.00
--> 5|7.25|7.25|7.250|5|3|5|7.25
--> 6|0|-3.500|1.0|6|NULL|6|NULL
SELECT id, coalesce(price, 0) + coalesce(rate, 0), coalesce(price, 1) * coalesce(rate, 1.5), -coalesce(price, 3), price - coalesce(rate, 0) FROM priced ORDER BY id;
--> 1|1.625|0.18750|-1.50|1.375
--> 2|2.000|2.000|-3|NULL
--> 3|0|1.5|-3|NULL
--> 4|-4.00|-6.000|4.00|-4.00
--> 5|14.500|52.56250|-7.25|0.000
--> 6|-3.500|-3.500|-3|NULL
SELECT id, coalesce(price, 100000) / 3, coalesce(price, 7) % 2, abs(coalesce(price, -2)), round(coalesce(rate, 1), 2), ceil(coalesce(price, 0.5)), scale(coalesce(price, 0)) FROM priced ORDER BY id;
--> 1|0.50000000000000000000|1.50|1.50|0.13|2|2
--> 2|33333.333333333333|1|2|2.00|1|0
--> 3|33333.333333333333|1|2|1.00|1|0
--> 4|-1.3333333333333333|0.00|4.00|1.00|-4|2
--> 5|2.4166666666666667|1.25|7.25|7.25|8|2
--> 6|33333.333333333333|1|2|-3.50|1|0
SELECT id, coalesce(price, 0)::text, coalesce(price, 2.5)::int, coalesce(price, 0)::float8, coalesce(rate, 0)::numeric(5,1) FROM priced ORDER BY id;
--> 1|1.50|2|1.5|0.1
--> 2|0|3|0|2.0
--> 3|0|3|0|0.0
--> 4|-4.00|-4|-4|0.0
--> 5|7.25|7|7.25|7.3
--> 6|0|3|0|-3.5
SELECT id FROM priced WHERE coalesce(price, 0) > rate OR coalesce(price, 0) IN (1.5, 7.251, -4) ORDER BY id;
--> 1
--> 4
--> 6
SELECT k, sum(CASE WHEN id < 5 THEN price ELSE 0 END), sum(coalesce(price, 0)), sum(id - coalesce(rate, 0)), avg(coalesce(price, 1)), count(coalesce(price, rate)) FROM priced GROUP BY k ORDER BY k;
--> 1|1.50|1.50|0.875|1.25000000000000000000|2
--> 2|NULL|0|3|1.00000000000000000000|0
--> 3|-4.00|3.25|1.750|1.6250000000000000|2
--> NULL|0|0|9.500|1.00000000000000000000|1
SELECT sum(CASE WHEN id = 2 THEN price ELSE 0 END), sum(coalesce(price, 1)) FILTER (WHERE k = 2), sum(DISTINCT coalesce(price, 1)), count(DISTINCT coalesce(price, 1.5)), sum(coalesce(wide, 0)) FROM priced;
--> 0|1|5.75|3|12345678901234567890123456794.0
SELECT sum(coalesce(price, 0)), max(coalesce(price, 0)) FROM priced WHERE id > 9;
--> NULL|NULL
SELECT k, min(coalesce(price, rate, 0)), max(coalesce(price, rate, 0)), max(coalesce(wide, 9)), percentile_disc(0.5) WITHIN GROUP (ORDER BY coalesce(price, 0)) FROM priced GROUP BY k ORDER BY k;
--> 1|1.50|2.000|9|0
--> 2|0|0|12345678901234567890123456789.5|0
--> 3|-4.00|7.25|9|-4.00
--> NULL|-3.500|-3.500|0.5|0
SELECT coalesce(price, 0), count(*), sum(coalesce(price, 0)) FROM priced GROUP BY 1 ORDER BY 1;
--> -4.00|1|-4.00
--> 0|3|0
--> 1.50|1|1.50
--> 7.25|1|7.25
SELECT coalesce(price, 0), k, sum(coalesce(rate, 0)) FROM priced GROUP BY ROLLUP (1, 2) ORDER BY 1, 2, 3;
--> -4.00|3|0
--> -4.00|NULL|0
--> 0|1|2.000
--> 0|2|0
--> 0|NULL|-3.500
--> 0|NULL|-1.500
--> 1.50|1|0.125
--> 1.50|NULL|0.125
--> 7.25|3|7.250
--> 7.25|NULL|7.250
--> NULL|NULL|5.875
SELECT DISTINCT coalesce(price, 0) FROM priced ORDER BY 1 DESC LIMIT 3;
--> 7.25
--> 1.50
--> 0
SELECT k, coalesce(sum(price), 0), coalesce(sum(price), 0) - coalesce(sum(rate), 0) FROM priced GROUP BY k HAVING coalesce(sum(price), 0) * 2 < 5 ORDER BY k;
--> 1|1.50|-0.625
--> 2|0|0
--> NULL|0|3.500
SELECT id, sum(coalesce(price, 0)) OVER (ORDER BY id ROWS 1 PRECEDING), max(coalesce(price, 2)) OVER (ORDER BY id), rank() OVER (PARTITION BY coalesce(price, 0) ORDER BY coalesce(rate, 0)), lag(coalesce(price, 0)) OVER (ORDER BY id) FROM priced ORDER BY id;
--> 1|1.50|1.50|1|NULL
--> 2|1.50|2|3|1.50
--> 3|0|2|2|0
--> 4|-4.00|2|1|0
--> 5|3.25|7.25|1|-4.00
--> 6|7.25|7.25|1|7.25
SELECT a.id, b.amount FROM priced a LEFT JOIN (SELECT coalesce(price, id) amount FROM priced) b ON b.amount = coalesce(a.rate, 3) ORDER BY 1;
--> 1|NULL
--> 2|2
--> 3|3
--> 4|3
--> 5|7.25
--> 6|NULL
WITH totals AS (SELECT k, sum(coalesce(price, 0)) total FROM priced GROUP BY k) SELECT a.total, b.total FROM totals a JOIN totals b ON a.k = b.k + 1 AND a.total <> b.total ORDER BY 1;
--> 0|1.50
--> 3.25|0
SELECT id, (SELECT coalesce(sum(price), 0) FROM priced b WHERE b.k = a.id) FROM priced a ORDER BY id;
--> 1|1.50
--> 2|0
--> 3|3.25
--> 4|0
--> 5|0
--> 6|0
SELECT x FROM (SELECT id x FROM priced) a FULL JOIN (SELECT rate x FROM priced) b USING (x) ORDER BY x;
--> -3.500
--> 0.125
--> 1
--> 2
--> 3
--> 4
--> 5
--> 6
--> 7.250
--> NULL
--> NULL
SELECT 1 UNION SELECT 2.5 UNION SELECT price FROM priced ORDER BY 1;
--> -4.00
--> 1
--> 1.50
--> 2.5
--> 7.25
--> NULL
SELECT id FROM priced EXCEPT SELECT rate FROM priced ORDER BY 1;
--> 1
--> 3
--> 4
--> 5
--> 6
SELECT id FROM priced INTERSECT ALL SELECT rate FROM priced;
--> 2
SELECT x, x * 2 FROM (VALUES (1), (2.50), (NULL), (0.125)) v (x) ORDER BY x;
--> 0.125|0.250
--> 1|2
--> 2.50|5.00
--> NULL|NULL
SELECT unnest FROM unnest(ARRAY[1, 2.50]) ORDER BY 1;
--> 1
--> 2.50
SELECT DISTINCT x::text FROM (SELECT CASE WHEN random() < 0.5 THEN 0.25 ELSE 1 END x FROM generate_series(1, 200)) s ORDER BY 1;
--> 0.25
--> 1
-- A computed column is plain numeric, so that later rows are neither rounded nor refused.
CREATE TABLE uplifts AS SELECT 1 id, 0.0 uplift;
INSERT INTO uplifts VALUES (2, 0.149), (3, 12345), (4, NULL);
SELECT * FROM uplifts ORDER BY uplift;
--> 1|0.0
--> 2|0.149
--> 3|12345
--> 4|NULL
SELECT sum(uplift), sum(uplift) FILTER (WHERE id <> 2), min(uplift), max(uplift * 2) FROM uplifts WHERE uplift < 99999.0001;
--> 12345.149|12345.0|0.0|24690
SELECT a.uplift, b.uplift FROM uplifts a JOIN uplifts b ON a.uplift = b.uplift ORDER BY 1;
--> 0.0|0.0
--> 0.149|0.149
--> 12345|12345
WITH counts AS (SELECT uplift, count(*) n FROM uplifts GROUP BY uplift) SELECT a.uplift, b.uplift FROM counts a JOIN uplifts u ON a.uplift = u.uplift JOIN counts b ON b.n = u.id ORDER BY 1, 2;
--> 0.0|0.0
--> 0.0|0.149
--> 0.0|12345
--> 0.0|NULL
INSERT INTO uplifts VALUES (5, 1e30), (6, 1e-20);
SELECT sum(uplift), max(uplift) FROM uplifts WHERE uplift > 0;
--> 1000000000000000000000000012345.14900000000000000001|1000000000000000000000000000000
CREATE TABLE computed AS SELECT price, price * 2 doubled, -price negated, abs(price), round(price, 1), (price * 2)::numeric(10,2) declared, 1.5::numeric(2,1) declared_literal, coalesce(price, price) uniform, coalesce(price, 0.00) mixed, nullif(price, 0), CASE WHEN id = 1 THEN price END partial, greatest(price, price), lag(price) OVER (ORDER BY id), (SELECT rate FROM priced WHERE id = 1) FROM priced;
CREATE TABLE computed_groups AS SELECT price, min(rate), sum(rate), sum(id::bigint) total FROM priced GROUP BY ROLLUP (price) ORDER BY 2 LIMIT 9;
CREATE TABLE computed_union AS SELECT price a, price b, price c FROM priced UNION ALL SELECT price, rate, NULL FROM priced;
CREATE VIEW computed_view AS SELECT price, price + 1 raised FROM priced;
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname LIKE 'computed%' AND attnum > 0 ORDER BY relname, attnum;
--> computed|price|numeric(9,2)
--> computed|doubled|numeric
--> computed|negated|numeric
--> computed|abs|numeric
--> computed|round|numeric
--> computed|declared|numeric(10,2)
--> computed|declared_literal|numeric(2,1)
--> computed|uniform|numeric(9,2)
--> computed|mixed|numeric
--> computed|nullif|numeric(9,2)
--> computed|partial|numeric
--> computed|greatest|numeric(9,2)
--> computed|lag|numeric
--> computed|rate|numeric(6,3)
--> computed_groups|price|numeric(9,2)
--> computed_groups|min|numeric
--> computed_groups|sum|numeric
--> computed_groups|total|numeric
--> computed_union|a|numeric(9,2)
--> computed_union|b|numeric
--> computed_union|c|numeric
--> computed_view|price|numeric(9,2)
--> computed_view|raised|numeric
CREATE OR REPLACE VIEW computed_view AS SELECT rate price, price + 1 raised FROM priced;
--> ERROR 42P16: cannot change data type of view column "price" from numeric(9,2) to numeric(6,3)
CREATE TABLE folded AS SELECT CASE WHEN false THEN 0.1 ELSE price END a, coalesce(NULL, price) b, coalesce(1::numeric(3,1), price) c, greatest(9::numeric(9,2), 2.5::numeric(9,2)) d, coalesce(NULL, price::numeric) e FROM priced WHERE id = 1;
INSERT INTO folded VALUES (3, 3, 3, 3, 3);
SELECT * FROM folded ORDER BY a;
--> 1.50|1.50|1.0|9.00|1.50
--> 3.00|3.00|3.0|3.00|3
SELECT x FROM (SELECT price * 2 x FROM priced) a JOIN (SELECT 3::numeric x) b USING (x);
--> 3.00
