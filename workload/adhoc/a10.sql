SELECT su.country, c.age_band, count(*) AS line_count,
       sum(r.refund_amount) AS first_measure, sum(s.net_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = s.store_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE i.stockout_hours > 40
  AND cal.is_holiday
GROUP BY su.country, c.age_band
