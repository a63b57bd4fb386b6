-- A sorted view's order passes through a join in a subquery, CTE or view.
CREATE TABLE joined_sales AS SELECT i AS id, i % 2 AS store FROM generate_series(1, 20) i;
CREATE TABLE joined_stores AS SELECT i AS store FROM generate_series(0, 1) i;
ANALYZE joined_sales, joined_stores;
CREATE VIEW latest_sales AS SELECT * FROM joined_sales ORDER BY id DESC;
CREATE VIEW latest_store_sales AS SELECT id, store FROM latest_sales JOIN joined_stores USING (store);
SELECT string_agg(id::text, ',') FROM (SELECT id FROM latest_sales JOIN joined_stores USING (store)) j;
--> 20,19,18,17,16,15,14,13,12,11,10,9,8,7,6,5,4,3,2,1
WITH j AS (SELECT * FROM latest_store_sales) SELECT (SELECT string_agg(id::text, ',') FROM j), string_agg(id::text, ',') FROM j;
--> 20,19,18,17,16,15,14,13,12,11,10,9,8,7,6,5,4,3,2,1|20,19,18,17,16,15,14,13,12,11,10,9,8,7,6,5,4,3,2,1
SELECT id, n FROM (SELECT id, row_number() OVER () AS n FROM latest_store_sales) t WHERE n <= 3;
--> 18|3
--> 19|2
--> 20|1
SELECT DISTINCT ON (store) id FROM latest_store_sales WHERE id > 14;
--> 19
--> 20
SELECT string_agg(id::text, ',') FROM (SELECT id FROM latest_store_sales UNION ALL SELECT 0) u;
--> 20,19,18,17,16,15,14,13,12,11,10,9,8,7,6,5,4,3,2,1,0
-- It reaches LIMIT through a join with any input of at most one row.
WITH total AS (SELECT max(id) FROM joined_sales) SELECT id FROM latest_sales, total LIMIT 3;
--> 18
--> 19
--> 20
SELECT id FROM (SELECT max(id) FROM joined_sales) a, (SELECT min(id) FROM joined_sales) b, latest_sales LIMIT 3;
--> 18
--> 19
--> 20
SELECT id FROM latest_sales, (SELECT id AS first_id FROM joined_sales ORDER BY id LIMIT 1) a LIMIT 3;
--> 18
--> 19
--> 20
SELECT id FROM latest_sales, (SELECT count(*) FROM joined_sales HAVING count(*) > 0) a LIMIT 3;
--> 18
--> 19
--> 20
SELECT id FROM latest_sales, (SELECT (SELECT store FROM joined_stores WHERE store = 1)) a LIMIT 3;
--> 18
--> 19
--> 20
DROP TABLE joined_sales, joined_stores CASCADE;
