SELECT p.is_private_label, hs.region, count(*) AS line_count,
       max(b.line_count) AS first_measure, sum(s.quantity) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE cat.is_perishable AND cat.department = 'Meat'
  AND b.basket_date >= DATE '2026-04-01' AND s.sale_date >= DATE '2026-04-01'
GROUP BY p.is_private_label, hs.region
