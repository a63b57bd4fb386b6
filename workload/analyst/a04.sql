-- Recency, frequency and spend quintiles (6 tables, distinct count for each customer, ntile).
WITH totals AS (
  SELECT b.customer_id, max(b.checkout_time) AS last_visit, count(DISTINCT b.basket_id) AS visit_count,
         sum(s.net_amount - coalesce(r.refund_amount, 0)) AS spend
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  LEFT JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
  WHERE cal.fiscal_year >= 2025
  GROUP BY 1
), scored AS (
  SELECT st.region, t.spend, ntile(5) OVER (ORDER BY t.last_visit, t.customer_id) AS recency,
         ntile(5) OVER (ORDER BY t.visit_count, t.customer_id) AS frequency, ntile(5) OVER (ORDER BY t.spend, t.customer_id) AS monetary
  FROM totals t
  JOIN customers c ON c.customer_id = t.customer_id
  JOIN stores st ON st.store_id = c.home_store_id
)
SELECT region, recency, frequency, monetary, count(*) AS customer_count, sum(spend) AS spend FROM scored GROUP BY 1, 2, 3, 4
