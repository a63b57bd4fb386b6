-- Units sold above and below the competitor's price (6 tables, a composite key).
SELECT cat.department, st.region,
       sum(CASE WHEN sp.shelf_price > sp.competitor_price THEN s.quantity ELSE 0 END) AS units_above,
       sum(CASE WHEN sp.shelf_price <= sp.competitor_price THEN s.quantity ELSE 0 END) AS units_below
FROM sales s
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN stores st ON st.store_id = s.store_id
WHERE cal.fiscal_year = 2025
GROUP BY cat.department, st.region
ORDER BY cat.department, st.region
