-- A median for each product.
SELECT product_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY net_amount) AS median_amount
FROM sales GROUP BY product_id ORDER BY product_id
