SELECT r.reason, p.brand, count(*) AS line_count,
       count(DISTINCT c.customer_id) AS first_measure, max(b.line_count) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE c.household_size >= 5 AND c.segment = 'Family'
  AND b.customer_id < 40
GROUP BY r.reason, p.brand
