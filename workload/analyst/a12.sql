-- Stock that did not sell in its week (7 tables, anti join on a composite key).
SELECT st.store_format, cat.department, sp.display_location, count(*) AS shelf_week_count,
       count(DISTINCT i.product_id) AS product_count, sum(i.on_hand_units * sp.shelf_price) AS stock_value
FROM inventory i
JOIN store_prices sp ON sp.store_id = i.store_id AND sp.product_id = i.product_id AND sp.week_id = i.week_id
JOIN stores st ON st.store_id = i.store_id
JOIN products p ON p.product_id = i.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE i.on_hand_units > 0 AND i.stockout_hours = 0
  AND NOT EXISTS (SELECT 1 FROM sales s
                  JOIN calendar cal ON cal.calendar_date = s.sale_date
                  WHERE s.store_id = i.store_id AND s.product_id = i.product_id AND cal.week_id = i.week_id)
GROUP BY 1, 2, 3
