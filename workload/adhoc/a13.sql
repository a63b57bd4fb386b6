SELECT st.store_format, p.product_name, count(*) AS line_count,
       sum(s.quantity * l.unit_cost) AS first_measure, sum(s.discount_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
GROUP BY st.store_format, p.product_name
