-- Consecutive lines of a basket (a self-join on a key and a computed key).
SELECT a.scan_method, count(*) AS pair_count, sum(b.net_amount) AS amount
FROM sales a JOIN sales b ON a.basket_id = b.basket_id AND a.line_number + 1 = b.line_number
WHERE a.sale_date >= DATE '2026-01-01'
GROUP BY 1
