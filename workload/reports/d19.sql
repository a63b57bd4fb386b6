-- Shoppers in the four weeks up to each week (6 tables, a rolling distinct count).
WITH visits AS (
  SELECT DISTINCT cal.week_id, c.customer_id, c.segment
  FROM baskets b
  JOIN calendar cal ON cal.calendar_date = b.basket_date
  JOIN customers c ON c.customer_id = b.customer_id
  JOIN stores st ON st.store_id = b.store_id
  JOIN stores home ON home.store_id = c.home_store_id
  WHERE st.region = home.region
)
SELECT w.week_id, v.segment, count(DISTINCT v.customer_id) AS shopper_count
FROM (SELECT DISTINCT week_id FROM calendar WHERE fiscal_year >= 2025) w
JOIN visits v ON v.week_id > w.week_id - 4 AND v.week_id <= w.week_id
GROUP BY w.week_id, v.segment
ORDER BY w.week_id, v.segment
