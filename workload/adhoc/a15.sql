SELECT su.tier, cal.day_name, count(*) AS line_count,
       sum(r.refund_amount) AS first_measure, sum(s.discount_amount) AS second_measure
FROM sales s
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE r.return_date <= s.sale_date + 2
  AND cal.is_holiday
GROUP BY su.tier, cal.day_name
