SELECT l.warehouse_code, c.household_size, count(*) AS line_count,
       sum(s.net_amount) AS first_measure, count(DISTINCT c.customer_id) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN stores st ON st.store_id = s.store_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
WHERE hs.region = st.region
GROUP BY l.warehouse_code, c.household_size
