-- Baskets by the number of warehouses that supplied them (6 tables, a distinct count for each basket).
SELECT t.warehouse_count, st.store_format, count(*) AS basket_count
FROM (
  SELECT s.basket_id, count(DISTINCT l.warehouse_code) AS warehouse_count
  FROM sales s
  JOIN lots l ON l.lot_id = s.lot_id
  JOIN suppliers su ON su.supplier_id = l.supplier_id
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  WHERE cal.fiscal_year = 2026 AND su.country = 'US'
  GROUP BY s.basket_id
) t
JOIN baskets b ON b.basket_id = t.basket_id
JOIN stores st ON st.store_id = b.store_id
GROUP BY t.warehouse_count, st.store_format
ORDER BY t.warehouse_count, st.store_format
