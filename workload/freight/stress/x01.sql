-- Charges by two-day period (a join on BETWEEN).
WITH periods AS (SELECT min(ship_date) AS first_date, max(ship_date) AS last_date FROM shipments GROUP BY (ship_date - DATE '2024-01-01') / 2)
SELECT p.first_date, count(*) AS charge_count, sum(c.amount) AS amount
FROM charges c JOIN periods p ON c.charge_date BETWEEN p.first_date AND p.last_date
GROUP BY 1
