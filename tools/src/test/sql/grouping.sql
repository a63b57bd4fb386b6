-- GROUP BY, aggregates, grouping sets and DISTINCT.
CREATE TABLE sales (id int, region text, product text, units int, price decimal(9,2));
CREATE TABLE empty (k int, v int);
INSERT INTO sales VALUES (1, 'east', 'milk', 2, 1.50), (2, 'east', 'milk', 2, 1.60), (3, 'east', 'tea', 0, 4.00),
  (4, 'west', 'milk', 5, 1.50), (5, 'west', NULL, NULL, 9.99), (6, NULL, 'tea', 1, NULL);

SELECT region, count(*), count(units), sum(units), avg(price), min(product), max(price) FROM sales GROUP BY region;
SELECT count(*), sum(v), max(v), count(DISTINCT v) FROM empty;
SELECT k, count(*) FROM empty GROUP BY k;
SELECT 1 FROM empty HAVING true;
SELECT 'all', count(*) FROM sales GROUP BY 1;
SELECT 'all', count(*) FROM empty GROUP BY 1;
SELECT upper(region) AS name, (units / 2 + 1) * 1.5, count(*) FROM sales GROUP BY name, units / 2;
SELECT id % 2 AS id, count(*) FROM sales GROUP BY id;
SELECT s.region, count(*) FROM sales s GROUP BY (region) HAVING sum(units) > 1 ORDER BY max(price) DESC;
SELECT count(DISTINCT region), count(DISTINCT product), sum(DISTINCT units), avg(DISTINCT price), count(*) FROM sales;
SELECT region, count(*) FILTER (WHERE price > 1.5), sum(10 / units) FILTER (WHERE units <> 0), count(DISTINCT product) FILTER (WHERE id > 1) FROM sales GROUP BY region;
SELECT region, string_agg(product, ',' ORDER BY id DESC), string_agg(DISTINCT product, '+' ORDER BY product), bool_and(units > 0), bool_or(units > 2) FROM sales GROUP BY region;
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY price), percentile_disc(0.25) WITHIN GROUP (ORDER BY units DESC), mode() WITHIN GROUP (ORDER BY product) FROM sales;
SELECT round(stddev(units), 6), round(var_pop(price), 6), round(corr(units, price)::numeric, 6), regr_count(units, price) FROM sales;
SELECT sum(units ORDER BY price), count(1), count(NULL), max('x') FROM sales;

-- Grouping sets
SELECT region, product, grouping(region, product), count(*), sum(units) FROM sales GROUP BY ROLLUP (region, product);
SELECT region, units > 1, count(DISTINCT product), max(region) FROM sales GROUP BY CUBE (region, units > 1) HAVING grouping(region) = 1 OR count(*) > 1;
SELECT region, product, count(*) FILTER (WHERE id > 1) FROM sales GROUP BY GROUPING SETS ((region, product), (), (), ROLLUP (product));
SELECT region, product, units, count(*) FROM sales WHERE id < 4 GROUP BY region, ROLLUP ((product, units));
SELECT k, count(*), sum(v), string_agg(v::text, ','), percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM empty GROUP BY ROLLUP (k);
SELECT count(*) FROM empty GROUP BY ();
SELECT region FROM sales GROUP BY ROLLUP (region) ORDER BY grouping(region), region;
SELECT region, sum(units), rank() OVER (PARTITION BY grouping(region) ORDER BY sum(units)) FROM sales GROUP BY ROLLUP (region);
SELECT * FROM (SELECT region, count(*) FROM sales GROUP BY ROLLUP (region)) totals WHERE region IS NULL;
SELECT region, grouping(region) FROM sales GROUP BY region;

-- DISTINCT
SELECT DISTINCT region, units, units FROM sales ORDER BY 2 DESC, region;
SELECT DISTINCT count(*) FROM sales GROUP BY region, product;
SELECT DISTINCT ON (region) region, id FROM sales ORDER BY region DESC, price DESC NULLS LAST, id;
SELECT DISTINCT ON (id % 2, region) id FROM sales ORDER BY region, id % 2, id DESC LIMIT 4;
SELECT DISTINCT ON (1) product FROM sales;

SELECT product FROM sales GROUP BY region;
SELECT id, count(*) FROM sales s;
SELECT region FROM sales GROUP BY region ORDER BY id;
SELECT 1 FROM sales WHERE count(*) > 1;
SELECT count(*) FROM sales GROUP BY 1;
SELECT sum(count(*)) FROM sales;
SELECT grouping(id) FROM sales GROUP BY region;
SELECT region FROM sales GROUP BY 2;
SELECT sum(region) FROM sales;
SELECT DISTINCT region FROM sales ORDER BY id;
SELECT DISTINCT ON (region) id FROM sales ORDER BY id;
DROP TABLE sales, empty;
