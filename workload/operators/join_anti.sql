-- An anti join whose inner side is the large one, on a key that distributes neither side.
SELECT channel, count(*) AS basket_count
FROM baskets b WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.scan_time = b.checkout_time AND s.store_id = b.store_id)
GROUP BY channel ORDER BY channel
