-- Waste against units sold, for each product and year (7 tables, a join of two aggregates).
WITH sold AS (
  SELECT s.product_id, s.store_id, cal.fiscal_year, sum(s.quantity) AS units
  FROM sales s JOIN calendar cal ON cal.calendar_date = s.sale_date
  GROUP BY s.product_id, s.store_id, cal.fiscal_year
), wasted AS (
  SELECT i.product_id, i.store_id, w.fiscal_year, sum(i.wasted_units) AS units
  FROM inventory i JOIN (SELECT DISTINCT week_id, fiscal_year FROM calendar) w ON w.week_id = i.week_id
  GROUP BY i.product_id, i.store_id, w.fiscal_year
)
SELECT cat.category_name, st.store_format, count(*) AS listing_count, sum(wasted.units) AS wasted_units
FROM sold
JOIN wasted USING (product_id, store_id, fiscal_year)
JOIN stores st USING (store_id)
JOIN products p USING (product_id)
JOIN categories cat USING (category_id)
WHERE wasted.units > sold.units
GROUP BY cat.category_name, st.store_format
ORDER BY cat.category_name, st.store_format
