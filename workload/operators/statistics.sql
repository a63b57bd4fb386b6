-- Exact and floating-point moments.
SELECT store_id, avg(net_amount) AS mean_amount, stddev_samp(net_amount) AS amount_deviation,
       corr(unit_price, net_amount) AS price_correlation
FROM sales GROUP BY store_id ORDER BY store_id
