-- Units sold in the weeks of a price change (7 tables, a window and an aggregate on one composite key).
WITH prices AS (
  SELECT store_id, product_id, week_id, shelf_price,
         lag(shelf_price) OVER (PARTITION BY store_id, product_id ORDER BY week_id) AS previous_price
  FROM store_prices
), weekly AS (
  SELECT s.store_id, s.product_id, cal.week_id, sum(s.quantity) AS units
  FROM sales s
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  GROUP BY 1, 2, 3
)
SELECT cat.department, st.store_format, CASE WHEN x.shelf_price > x.previous_price THEN 'Rise' ELSE 'Cut' END AS direction,
       count(*) AS change_count, avg(coalesce(w.units, 0)) AS mean_units, sum(i.stockout_hours) AS stockout_hours
FROM prices x
LEFT JOIN weekly w ON w.store_id = x.store_id AND w.product_id = x.product_id AND w.week_id = x.week_id
LEFT JOIN inventory i ON i.store_id = x.store_id AND i.product_id = x.product_id AND i.week_id = x.week_id
JOIN stores st ON st.store_id = x.store_id
JOIN products p ON p.product_id = x.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE x.shelf_price <> x.previous_price
GROUP BY 1, 2, 3
