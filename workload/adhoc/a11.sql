SELECT p.product_name, cal.day_name, count(*) AS line_count,
       sum(s.discount_amount) AS first_measure, sum(s.net_amount) AS second_measure
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
GROUP BY p.product_name, cal.day_name
