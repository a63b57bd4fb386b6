-- What can differ between two evaluations is evaluated once.
CREATE TABLE stores AS SELECT i AS store_id FROM generate_series(0, 3) i;
CREATE TABLE products AS SELECT i AS product_id, 'product ' || i AS name, (0.5 * i)::decimal(9,2) AS price FROM generate_series(0, 100) i;
CREATE TABLE sales AS SELECT i AS sale_id, i % 4 AS store_id, i % 101 AS product_id, i % 7 AS channel_id, i % 3 AS quantity, ((100 + i % 7) * 0.01 * (i % 3))::decimal(9,2) AS amount, sqrt(i::float8) AS weight FROM generate_series(1, 420) i;

-- A correlated input that a nested subquery or a second use reads.
SELECT count(*), count(name) FROM stores t, LATERAL (SELECT (SELECT name FROM products p WHERE p.product_id = latest.product_id LIMIT 1) AS name FROM (SELECT product_id FROM sales s WHERE s.store_id = t.store_id ORDER BY quantity LIMIT 3) latest) named;
--> 12|12
SELECT count((WITH totals AS (SELECT channel_id, sum(weight) AS total FROM sales s WHERE s.store_id = t.store_id GROUP BY 1) SELECT channel_id FROM totals WHERE total = (SELECT max(total) FROM totals))) FROM stores t;
--> 4
SELECT count(*) FROM stores t WHERE (WITH drawn AS (SELECT random() + t.store_id AS r) SELECT a.r = b.r FROM drawn a, drawn b);
--> 4
SELECT count(*) FROM stores t WHERE (WITH drawn AS (SELECT random() + t.store_id AS r) SELECT count(*) FROM stores u, drawn a WHERE a.r = (SELECT max(r) FROM drawn WHERE r > u.store_id - 9)) = 4;
--> 4
-- The subquery of NOT IN has one row, which is 1 or NULL, so the test is never true.
SELECT count(*) FROM products p WHERE 1 NOT IN (SELECT nullif(quantity, 2) FROM sales s WHERE s.product_id = p.product_id AND quantity > 0 ORDER BY random() LIMIT 1);
--> 0

-- Groups whose equal keys have several forms.
SELECT sum(line_count) FROM (SELECT amount / quantity AS unit_price, count(*) AS line_count FROM sales WHERE quantity > 0 GROUP BY 1) points, LATERAL (SELECT price FROM products WHERE price <= unit_price ORDER BY price DESC LIMIT 1) nearest;
--> 280
SELECT count((SELECT max(price) FROM products WHERE price < lowest_price)) FROM (SELECT channel_id, min(amount / quantity) AS lowest_price FROM sales WHERE quantity > 0 GROUP BY 1) lowest;
--> 7
SELECT count((SELECT max(price) FROM products WHERE price < zero + 1)) FROM (SELECT DISTINCT channel_id, round(sin(weight) / 3) AS zero FROM sales) zeros;
--> 7

-- The first plan divides by zero, and the statement runs again with guards.
WITH sample AS (SELECT product_id, amount / quantity AS unit_price FROM sales WHERE amount / quantity > 0 AND quantity <> 0 ORDER BY random() LIMIT 20) SELECT count(*), count((SELECT avg(unit_price) FROM sample b WHERE b.product_id = a.product_id)) FROM sample a;
--> 20|20
WITH sample AS (SELECT product_id FROM sales WHERE amount / quantity > 0 AND quantity <> 0 ORDER BY random() LIMIT 20) SELECT sum((SELECT count(*) FROM sample s WHERE s.product_id = p.product_id)) FROM products p;
--> 20
WITH sample AS (SELECT sale_id, store_id FROM sales WHERE amount / quantity > 0 AND quantity <> 0 ORDER BY random() LIMIT 20) SELECT count(*) FROM stores t WHERE (SELECT sum(sale_id) FROM sample s WHERE s.store_id = t.store_id) IS NOT DISTINCT FROM (SELECT sum(sale_id) FROM sample s WHERE s.store_id + 1 = t.store_id + 1);
--> 4
SELECT count(s.product_id) FROM products p LEFT JOIN (SELECT product_id FROM sales WHERE amount / quantity > 0 AND quantity <> 0 ORDER BY random() LIMIT 20) s ON s.product_id = p.product_id AND p.product_id IN (SELECT product_id FROM products);
--> 20
SELECT count(DISTINCT (SELECT number FROM (SELECT sale_id, row_number() OVER () AS number FROM sales WHERE amount / quantity > 0 AND quantity <> 0) s WHERE s.sale_id = p.product_id)) FROM products p;
--> 67
SELECT min(n), max(n) FROM (SELECT count(*) AS n FROM (SELECT sale_id FROM sales WHERE amount / quantity > 0 AND quantity <> 0 AND random() * 100 < 50) s, stores GROUP BY sale_id) counts;
--> 4|4
-- A guard still keeps a CTE that no row needs from running.
WITH failing AS (SELECT 1 / (quantity - quantity) AS x FROM sales LIMIT 1) SELECT count(CASE WHEN store_id < 0 THEN (SELECT x FROM failing) END) FROM stores;
--> 0
SELECT count(CASE WHEN store_id < 0 THEN (WITH failing AS (SELECT 1 / (quantity - quantity) AS x FROM sales LIMIT 1) SELECT a.x FROM failing a, failing b WHERE a.x = t.store_id) END) FROM stores t;
--> 0

-- An operand that the binder repeats.
SELECT count(*) FROM products p WHERE nullif((SELECT quantity FROM sales s WHERE s.product_id = p.product_id ORDER BY random() LIMIT 1), 1) = 1;
--> 0

-- A use that a constant condition removes is no second evaluation.
WITH sample AS (SELECT store_id FROM stores LIMIT 2) SELECT count(*), count(b.store_id) FROM sample a LEFT JOIN (SELECT * FROM sample WHERE false) b USING (store_id);
--> 2|0
-- The guards of join keys add other shared inputs to each use of the subquery of NOT IN.
SELECT count(*) FROM stores WHERE 1 NOT IN (SELECT sign(abs(n)) FROM (SELECT count(*) - count(a.id) FROM stores x LEFT JOIN (SELECT 1 + channel_id AS id, stddev(weight) AS v FROM sales WHERE sale_id / quantity >= 0 AND quantity <> 0 GROUP BY channel_id) a ON (SELECT count(*) FROM stores y WHERE y.store_id < a.id + length(a.v::text)) > 0) c (n));
--> 4
DROP TABLE stores, products, sales;
