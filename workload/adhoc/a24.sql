SELECT l.warehouse_code, b.tender_type, count(*) AS line_count,
       max(b.line_count) AS first_measure, sum(s.quantity) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
WHERE su.country IN ('MX', 'CL')
GROUP BY l.warehouse_code, b.tender_type
