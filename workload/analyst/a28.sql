-- Streaks of consecutive weeks with a promoted purchase (6 tables, gaps and islands).
WITH weeks AS (
  SELECT DISTINCT b.customer_id, cal.week_id
  FROM baskets b
  JOIN calendar cal ON cal.calendar_date = b.basket_date
  WHERE EXISTS (SELECT 1 FROM sales s JOIN promotions pr ON pr.promotion_id = s.promotion_id WHERE s.basket_id = b.basket_id AND pr.media IN ('App', 'Email'))
), streaks AS (
  SELECT customer_id, count(*) AS week_count
  FROM (SELECT customer_id, week_id - dense_rank() OVER (PARTITION BY customer_id ORDER BY week_id) AS streak_id FROM weeks) numbered
  GROUP BY customer_id, streak_id
)
SELECT st.region, c.segment, least(k.week_count, 12) AS week_count, count(*) AS streak_count, count(DISTINCT k.customer_id) AS customer_count
FROM streaks k
JOIN customers c ON c.customer_id = k.customer_id
JOIN stores st ON st.store_id = c.home_store_id
GROUP BY 1, 2, 3
