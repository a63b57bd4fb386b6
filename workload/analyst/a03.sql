-- Retention by the quarter of a customer's first bakery delivery (7 tables, cohorts, distinct count).
WITH cohort AS (
  SELECT b.customer_id, min(b.basket_date) AS first_date
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  WHERE b.channel = 'Delivery' AND cat.department = 'Bakery'
  GROUP BY 1
)
SELECT CAST(date_trunc('quarter', h.first_date) AS date) AS cohort_start, c.segment, cal.fiscal_year, cal.fiscal_quarter,
       count(DISTINCT b.customer_id) AS active_count, count(*) AS basket_count
FROM cohort h
JOIN baskets b ON b.customer_id = h.customer_id AND b.basket_date > h.first_date
JOIN customers c ON c.customer_id = b.customer_id
JOIN calendar cal ON cal.calendar_date = b.basket_date
GROUP BY 1, 2, 3, 4
