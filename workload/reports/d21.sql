-- Sales in the week after a price increase (7 tables, two lookups in one table).
SELECT cat.department, st.store_format, count(*) AS line_count, sum(s.quantity) AS units,
       sum(s.quantity * (this_week.shelf_price - last_week.shelf_price)) AS extra_revenue
FROM sales s
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices this_week
  ON this_week.store_id = s.store_id AND this_week.product_id = s.product_id AND this_week.week_id = cal.week_id
JOIN store_prices last_week
  ON last_week.store_id = s.store_id AND last_week.product_id = s.product_id AND last_week.week_id = cal.week_id - 1
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN stores st ON st.store_id = s.store_id
WHERE this_week.shelf_price > last_week.shelf_price AND st.region IN ('East', 'South')
GROUP BY cat.department, st.store_format
ORDER BY extra_revenue DESC
