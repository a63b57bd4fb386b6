-- A pivot table with subtotals (9 tables, GROUPING SETS with a distinct count).
SELECT st.region, cat.department, su.country, c.segment, grouping(st.region, cat.department, su.country, c.segment) AS subtotal_level,
       sum(CASE WHEN cal.fiscal_year = 2025 THEN s.net_amount - s.quantity * l.unit_cost END) AS margin_2025,
       sum(CASE WHEN cal.fiscal_year = 2026 THEN s.net_amount - s.quantity * l.unit_cost END) AS margin_2026,
       count(DISTINCT b.customer_id) AS customer_count
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE cal.fiscal_year IN (2025, 2026) AND cal.fiscal_quarter = 4
GROUP BY GROUPING SETS ((st.region, cat.department), (su.country, c.segment), (cat.department), ())
