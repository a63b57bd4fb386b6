SELECT pr.media, l.warehouse_code, count(*) AS line_count,
       sum(s.quantity) AS first_measure, sum(r.refund_amount) AS second_measure
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE pr.discount_percent >= 40 AND s.discount_amount > 2
GROUP BY pr.media, l.warehouse_code
