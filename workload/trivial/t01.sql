-- A join of two small hash-distributed tables, on a column by which neither is distributed.
-- Every worker takes part, so the time is the fixed cost of a query.
SELECT count(*) AS pair_count
FROM products
JOIN promotions ON promotions.discount_percent = products.category_id;
