-- The previous basket of each customer (a correlated subquery with an inequality).
SELECT b.channel, avg(b.basket_date - (SELECT max(p.basket_date) FROM baskets p WHERE p.customer_id = b.customer_id AND p.basket_date < b.basket_date)) AS mean_gap_days
FROM baskets b WHERE b.basket_date >= DATE '2026-10-01'
GROUP BY 1
