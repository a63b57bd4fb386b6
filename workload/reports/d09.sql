-- The largest keyed-in lines, with their details (7 tables, top-N over joins that remove few rows).
SELECT s.net_amount, s.basket_id, s.line_number, b.receipt_code, st.store_name, p.product_name,
       l.batch_code, su.supplier_name, c.postcode
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
WHERE s.scan_method = 'Keyed'
ORDER BY s.net_amount DESC, s.basket_id, s.line_number
LIMIT 300
