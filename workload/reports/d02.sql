-- Cost of goods by warehouse and department (6 tables, one large lookup).
SELECT l.warehouse_code, cat.department, su.tier, st.region,
       sum(s.quantity * l.unit_cost) AS cost, sum(s.net_amount) AS revenue
FROM sales s
JOIN lots l ON l.lot_id = s.lot_id
JOIN products p ON p.product_id = l.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN stores st ON st.store_id = s.store_id
GROUP BY l.warehouse_code, cat.department, su.tier, st.region
ORDER BY cost DESC
