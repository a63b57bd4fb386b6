-- Sales by price band (an outer join on BETWEEN).
SELECT bands.low, count(s.basket_id) AS line_count, sum(s.net_amount) AS amount
FROM (SELECT n * 0.25 AS low, n * 0.25 + 0.25 AS high FROM generate_series(0, 199) t(n)) bands
LEFT JOIN sales s ON s.unit_price >= bands.low AND s.unit_price < bands.high
GROUP BY 1
