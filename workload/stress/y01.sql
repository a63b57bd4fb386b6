-- Pairs of baskets of one customer and day (a self-join on two keys).
SELECT a.store_id % 10 AS store_group, count(*) AS pair_count
FROM baskets a JOIN baskets b ON a.customer_id = b.customer_id AND a.basket_date = b.basket_date AND a.basket_id < b.basket_id
GROUP BY 1
