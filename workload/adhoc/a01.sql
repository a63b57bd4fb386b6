SELECT cal.month_number, r.reason, count(*) AS line_count,
       sum(s.net_amount) AS first_measure, sum(s.discount_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE cal.is_holiday
GROUP BY cal.month_number, r.reason
