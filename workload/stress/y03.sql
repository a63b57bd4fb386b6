-- Baskets within ten seconds of another in the same store (a band beside a weak key).
SELECT a.channel, count(*) AS pair_count
FROM baskets a JOIN baskets b ON a.store_id = b.store_id AND b.checkout_time > a.checkout_time AND b.checkout_time <= a.checkout_time + INTERVAL '10 seconds'
GROUP BY 1
