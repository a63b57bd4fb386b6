-- Conditional sums whose branches have different scales.
SELECT store_id, sum(CASE WHEN quantity > 2 THEN net_amount ELSE 0 END) AS bulk_amount,
       sum(CASE WHEN promotion_id IS NULL THEN 0 ELSE discount_amount END) AS promoted_discount
FROM sales GROUP BY store_id ORDER BY store_id
