SELECT c.segment, l.warehouse_code, count(*) AS line_count,
       max(b.line_count) AS first_measure, max(s.unit_price) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE p.product_name LIKE 'Organic%'
  AND pr.discount_percent >= 40 AND s.discount_amount > 2
GROUP BY c.segment, l.warehouse_code
