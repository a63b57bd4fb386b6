SELECT b.channel, l.warehouse_code, count(*) AS line_count,
       sum(s.quantity * l.unit_cost) AS first_measure, max(b.line_count) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
WHERE b.line_count >= 30 AND s.line_number >= 25
GROUP BY b.channel, l.warehouse_code
