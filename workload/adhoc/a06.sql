SELECT p.brand, b.tender_type, count(*) AS line_count,
       max(s.unit_price) AS first_measure, sum(s.discount_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
WHERE l.received_date < DATE '2024-07-01' AND s.sale_date < DATE '2024-07-01'
GROUP BY p.brand, b.tender_type
