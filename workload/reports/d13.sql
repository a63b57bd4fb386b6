-- Growth of each product in each store, year on year (7 tables, a full join of two aggregates).
WITH earlier AS (
  SELECT s.store_id, s.product_id, sum(s.net_amount) AS revenue
  FROM sales s JOIN calendar cal ON cal.calendar_date = s.sale_date
  WHERE cal.fiscal_year = 2025 GROUP BY s.store_id, s.product_id
), later AS (
  SELECT s.store_id, s.product_id, sum(s.net_amount) AS revenue
  FROM sales s JOIN calendar cal ON cal.calendar_date = s.sale_date
  WHERE cal.fiscal_year = 2026 GROUP BY s.store_id, s.product_id
)
SELECT st.region, cat.department,
       count(*) FILTER (WHERE coalesce(l.revenue, 0) > coalesce(e.revenue, 0)) AS growing_count,
       sum(coalesce(l.revenue, 0) - coalesce(e.revenue, 0)) AS growth
FROM earlier e
FULL JOIN later l ON l.store_id = e.store_id AND l.product_id = e.product_id
JOIN stores st ON st.store_id = coalesce(e.store_id, l.store_id)
JOIN products p ON p.product_id = coalesce(e.product_id, l.product_id)
JOIN categories cat ON cat.category_id = p.category_id
GROUP BY st.region, cat.department
ORDER BY growth DESC
