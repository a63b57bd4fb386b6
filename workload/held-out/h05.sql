-- Revenue from lots of another than the product's usual supplier (7 tables, an inequality between two lookups).
SELECT usual.country AS usual_country, actual.country AS actual_country, cal.fiscal_year, st.store_format,
       sum(s.net_amount) AS revenue, min(l.expiry_date - s.sale_date) AS fewest_days_left
FROM sales s
JOIN lots l ON l.lot_id = s.lot_id
JOIN products p ON p.product_id = s.product_id
JOIN suppliers usual ON usual.supplier_id = p.supplier_id
JOIN suppliers actual ON actual.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN stores st ON st.store_id = s.store_id
WHERE l.supplier_id <> p.supplier_id
GROUP BY usual.country, actual.country, cal.fiscal_year, st.store_format
ORDER BY revenue DESC
