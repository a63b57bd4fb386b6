SELECT b.tender_type, r.reason, count(*) AS line_count,
       sum(s.net_amount) AS first_measure, max(b.line_count) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE pr.discount_percent >= 40 AND s.discount_amount > 2
  AND cal.is_holiday
GROUP BY b.tender_type, r.reason
