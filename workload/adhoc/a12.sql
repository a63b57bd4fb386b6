SELECT c.segment, l.warehouse_code, count(*) AS line_count,
       max(b.line_count) AS first_measure, sum(s.net_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
GROUP BY c.segment, l.warehouse_code
