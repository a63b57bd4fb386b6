SELECT r.reason, l.warehouse_code, count(*) AS line_count,
       max(s.unit_price) AS first_measure, sum(s.quantity * l.unit_cost) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
GROUP BY r.reason, l.warehouse_code
