-- Each product's best store week, against its stock (6 tables, three keys with one column in common).
WITH weekly AS (
  SELECT s.product_id, s.store_id, cal.week_id, sum(s.quantity) AS units
  FROM sales s JOIN calendar cal ON cal.calendar_date = s.sale_date
  WHERE cal.fiscal_year = 2026
  GROUP BY s.product_id, s.store_id, cal.week_id
), peaks AS (
  SELECT product_id, store_id, week_id, units, max(units) OVER (PARTITION BY product_id, store_id) AS peak_units
  FROM weekly
)
SELECT p.product_name, cat.department, count(*) AS peak_week_count, sum(k.units) AS units, sum(i.on_hand_units) AS stock
FROM peaks k
JOIN inventory i ON i.product_id = k.product_id AND i.store_id = k.store_id AND i.week_id = k.week_id
JOIN stores st ON st.store_id = k.store_id
JOIN products p ON p.product_id = k.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE k.units = k.peak_units AND st.store_format <> 'Express'
GROUP BY p.product_name, cat.department
ORDER BY units DESC, p.product_name
LIMIT 100
