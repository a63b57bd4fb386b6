SELECT b.channel, cal.month_number, count(*) AS line_count,
       sum(s.quantity) AS first_measure, max(s.unit_price) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
WHERE b.line_count >= 30 AND s.line_number >= 25
GROUP BY b.channel, cal.month_number
