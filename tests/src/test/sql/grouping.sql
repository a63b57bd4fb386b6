-- GROUP BY, aggregates, grouping sets and DISTINCT.
CREATE TABLE sales (id int, region text, product text, units int, price decimal(9,2));
CREATE TABLE empty (k int, v int);
INSERT INTO sales VALUES (1, 'east', 'milk', 2, 1.50), (2, 'east', 'milk', 2, 1.60), (3, 'east', 'tea', 0, 4.00),
  (4, 'west', 'milk', 5, 1.50), (5, 'west', NULL, NULL, 9.99), (6, NULL, 'tea', 1, NULL);

SELECT region, count(*), count(units), sum(units), avg(price), min(product), max(price) FROM sales GROUP BY region;
--> NULL|1|1|1|NULL|tea|NULL
--> east|3|3|4|2.3666666666666667|milk|4.00
--> west|2|1|5|5.7450000000000000|milk|9.99
SELECT count(*), sum(v), max(v), count(DISTINCT v) FROM empty;
--> 0|NULL|NULL|0
SELECT k, count(*) FROM empty GROUP BY k;
SELECT 1 FROM empty HAVING true;
--> 1
SELECT 'all', count(*) FROM sales GROUP BY 1;
--> all|6
SELECT 'all', count(*) FROM empty GROUP BY 1;
SELECT upper(region) AS name, (units / 2 + 1) * 1.5, count(*) FROM sales GROUP BY name, units / 2;
--> EAST|1.5|1
--> EAST|3.0|2
--> NULL|1.5|1
--> WEST|4.5|1
--> WEST|NULL|1
SELECT id % 2 AS id, count(*) FROM sales GROUP BY id;
--> 0|1
--> 0|1
--> 0|1
--> 1|1
--> 1|1
--> 1|1
SELECT s.region, count(*) FROM sales s GROUP BY (region) HAVING sum(units) > 1 ORDER BY max(price) DESC;
--> west|2
--> east|3
SELECT count(DISTINCT region), count(DISTINCT product), sum(DISTINCT units), avg(DISTINCT price), count(*) FROM sales;
--> 2|2|8|4.2725000000000000|6
SELECT region, count(*) FILTER (WHERE price > 1.5), sum(10 / units) FILTER (WHERE units <> 0), count(DISTINCT product) FILTER (WHERE id > 1) FROM sales GROUP BY region;
--> NULL|0|10|1
--> east|2|10|2
--> west|1|2|1
SELECT region, string_agg(product, ',' ORDER BY id DESC), string_agg(DISTINCT product, '+' ORDER BY product), bool_and(units > 0), bool_or(units > 2) FROM sales GROUP BY region;
--> NULL|tea|tea|t|f
--> east|tea,milk,milk|milk+tea|f|f
--> west|milk|milk|t|t
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY price), percentile_disc(0.25) WITHIN GROUP (ORDER BY units DESC), mode() WITHIN GROUP (ORDER BY product) FROM sales;
--> 1.5|2|milk
SELECT round(stddev(units), 6), round(var_pop(price), 6), round(corr(units, price)::numeric, 6), regr_count(units, price) FROM sales;
--> 1.870829|10.748496|-0.740176|4
SELECT sum(units ORDER BY price), count(1), count(NULL), max('x') FROM sales;
--> 10|6|0|x

-- Grouping sets
SELECT region, product, grouping(region, product), count(*), sum(units) FROM sales GROUP BY ROLLUP (region, product);
--> NULL|NULL|1|1|1
--> NULL|NULL|3|6|10
--> NULL|tea|0|1|1
--> east|NULL|1|3|4
--> east|milk|0|2|4
--> east|tea|0|1|0
--> west|NULL|0|1|NULL
--> west|NULL|1|2|5
--> west|milk|0|1|5
SELECT region, units > 1, count(DISTINCT product), max(region) FROM sales GROUP BY CUBE (region, units > 1) HAVING grouping(region) = 1 OR count(*) > 1;
--> NULL|NULL|0|west
--> NULL|NULL|2|west
--> NULL|f|1|east
--> NULL|t|1|west
--> east|NULL|2|east
--> east|t|1|east
--> west|NULL|1|west
SELECT region, product, count(*) FILTER (WHERE id > 1) FROM sales GROUP BY GROUPING SETS ((region, product), (), (), ROLLUP (product));
--> NULL|NULL|1
--> NULL|NULL|5
--> NULL|NULL|5
--> NULL|NULL|5
--> NULL|milk|2
--> NULL|tea|1
--> NULL|tea|2
--> east|milk|1
--> east|tea|1
--> west|NULL|1
--> west|milk|1
SELECT region, product, units, count(*) FROM sales WHERE id < 4 GROUP BY region, ROLLUP ((product, units));
--> east|NULL|NULL|3
--> east|milk|2|2
--> east|tea|0|1
SELECT k, count(*), sum(v), string_agg(v::text, ','), percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM empty GROUP BY ROLLUP (k);
--> NULL|0|NULL|NULL|NULL
SELECT count(*) FROM empty GROUP BY ();
--> 0
SELECT region FROM sales GROUP BY ROLLUP (region) ORDER BY grouping(region), region;
--> east
--> west
--> NULL
--> NULL
SELECT region, sum(units), rank() OVER (PARTITION BY grouping(region) ORDER BY sum(units)) FROM sales GROUP BY ROLLUP (region);
--> NULL|10|1
--> NULL|1|1
--> east|4|2
--> west|5|3
SELECT * FROM (SELECT region, count(*) FROM sales GROUP BY ROLLUP (region)) totals WHERE region IS NULL;
--> NULL|1
--> NULL|6
SELECT region, grouping(region) FROM sales GROUP BY region;
--> NULL|0
--> east|0
--> west|0

-- DISTINCT
SELECT DISTINCT region, units, units FROM sales ORDER BY 2 DESC, region;
--> west|NULL|NULL
--> west|5|5
--> east|2|2
--> NULL|1|1
--> east|0|0
SELECT DISTINCT count(*) FROM sales GROUP BY region, product;
--> 1
--> 2
SELECT DISTINCT ON (region) region, id FROM sales ORDER BY region DESC, price DESC NULLS LAST, id;
--> NULL|6
--> west|5
--> east|3
SELECT DISTINCT ON (id % 2, region) id FROM sales ORDER BY region, id % 2, id DESC LIMIT 4;
--> 2
--> 3
--> 4
--> 5
SELECT DISTINCT ON (1) product FROM sales;
--> NULL
--> milk
--> tea

SELECT product FROM sales GROUP BY region;
--> ERROR 42803: column "sales.product" must appear in the GROUP BY clause or be used in an aggregate function
SELECT id, count(*) FROM sales s;
--> ERROR 42803: column "s.id" must appear in the GROUP BY clause or be used in an aggregate function
SELECT region FROM sales GROUP BY region ORDER BY id;
--> ERROR 42803: column "sales.id" must appear in the GROUP BY clause or be used in an aggregate function
SELECT 1 FROM sales WHERE count(*) > 1;
--> ERROR 42803: aggregate functions are not allowed in WHERE
SELECT count(*) FROM sales GROUP BY 1;
--> ERROR 42803: aggregate functions are not allowed in GROUP BY
SELECT sum(count(*)) FROM sales;
--> ERROR 42803: aggregate function calls cannot be nested
SELECT grouping(id) FROM sales GROUP BY region;
--> ERROR 42803: arguments to GROUPING must be grouping expressions of the associated query level
SELECT region FROM sales GROUP BY 2;
--> ERROR 42P10: GROUP BY position 2 is not in select list
SELECT sum(region) FROM sales;
--> ERROR 42883: function sum(text) does not exist
SELECT DISTINCT region FROM sales ORDER BY id;
--> ERROR 42P10: for SELECT DISTINCT, ORDER BY expressions must appear in select list
SELECT DISTINCT ON (region) id FROM sales ORDER BY id;
--> ERROR 42P10: SELECT DISTINCT ON expressions must match initial ORDER BY expressions
DROP TABLE sales, empty;
