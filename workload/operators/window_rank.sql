-- Ranks all rows in many small partitions.
SELECT amount_rank, count(*) AS line_count
FROM (SELECT rank() OVER (PARTITION BY basket_id ORDER BY net_amount DESC) AS amount_rank FROM sales) w
GROUP BY amount_rank ORDER BY amount_rank
