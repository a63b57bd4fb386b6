SELECT p.brand, st.store_format, count(*) AS line_count,
       sum(s.net_amount) AS first_measure, sum(s.quantity) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
WHERE l.received_date < DATE '2024-07-01' AND s.sale_date < DATE '2024-07-01'
GROUP BY p.brand, st.store_format
