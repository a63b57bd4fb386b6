-- Customers who make up the first 80% of each department's revenue (6 tables, cumulative window).
WITH spend AS (
  SELECT cat.department, b.customer_id, sum(s.net_amount) AS amount
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  WHERE b.customer_id > 0
  GROUP BY 1, 2
), cumulative AS (
  SELECT *, sum(amount) OVER (PARTITION BY department ORDER BY amount DESC, customer_id) AS running_amount,
         sum(amount) OVER (PARTITION BY department) AS department_amount
  FROM spend
)
SELECT x.department, c.segment, st.region, count(*) AS customer_count, sum(x.amount) AS revenue
FROM cumulative x
JOIN customers c ON c.customer_id = x.customer_id
JOIN stores st ON st.store_id = c.home_store_id
WHERE x.running_amount <= 0.8 * x.department_amount
GROUP BY 1, 2, 3
