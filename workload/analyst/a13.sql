-- What customers buy after an absence of two weeks (6 tables, lag over a skewed key).
WITH visits AS (
  SELECT basket_id, customer_id, store_id,
         basket_date - lag(basket_date) OVER (PARTITION BY customer_id ORDER BY checkout_time, basket_id) AS gap_days
  FROM baskets
)
SELECT c.segment, cat.department, pr.media, b.store_id = c.home_store_id AS is_home_store,
       count(DISTINCT b.basket_id) AS basket_count, sum(s.net_amount) AS revenue, max(b.gap_days) AS longest_gap_days
FROM visits b
JOIN customers c ON c.customer_id = b.customer_id
JOIN sales s ON s.basket_id = b.basket_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
WHERE b.gap_days >= 14
GROUP BY 1, 2, 3, 4
