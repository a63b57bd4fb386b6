-- Weekly shoppers with a moving average and last year's figure (7 tables, a CTE joined to itself).
WITH weekly AS (
  SELECT cal.week_id, st.region, cat.is_perishable, count(DISTINCT c.customer_id) AS shopper_count, sum(s.net_amount) AS revenue
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  LEFT JOIN customers c ON c.customer_id = b.customer_id
  JOIN stores st ON st.store_id = s.store_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  GROUP BY 1, 2, 3
)
SELECT w.*, previous.shopper_count AS previous_shopper_count,
       avg(w.revenue) OVER (PARTITION BY w.region, w.is_perishable ORDER BY w.week_id ROWS 3 PRECEDING) AS moving_revenue
FROM weekly w
LEFT JOIN weekly previous ON previous.week_id = w.week_id - 52 AND previous.region = w.region AND previous.is_perishable = w.is_perishable
