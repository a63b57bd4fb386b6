SELECT l.warehouse_code, pr.mechanic, count(*) AS line_count,
       max(b.line_count) AS first_measure, count(DISTINCT c.customer_id) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN stores st ON st.store_id = s.store_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
WHERE l.expiry_date < s.sale_date + 10
GROUP BY l.warehouse_code, pr.mechanic
