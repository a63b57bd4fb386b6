-- Monthly revenue with its running total and the previous year's (6 tables, windows over an aggregate).
WITH monthly AS (
  SELECT CAST(date_trunc('month', b.checkout_time) AS date) AS month_start, st.region, cat.department, sum(s.net_amount) AS revenue,
         sum(s.quantity * l.unit_cost) AS total_cost
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN stores st ON st.store_id = s.store_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  LEFT JOIN lots l ON l.lot_id = s.lot_id
  GROUP BY 1, 2, 3
)
SELECT *, lag(revenue, 12) OVER w AS previous_year_revenue, sum(revenue - total_cost) OVER w AS running_margin
FROM monthly
WINDOW w AS (PARTITION BY region, department ORDER BY month_start)
ORDER BY region, department, month_start
