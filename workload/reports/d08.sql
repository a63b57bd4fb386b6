-- The customers with the largest discounts (6 tables, many groups with text keys, top-N).
SELECT c.customer_id, c.postcode, c.segment, st.store_name, sum(s.discount_amount) AS discount, count(*) AS line_count
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = c.home_store_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN products p ON p.product_id = s.product_id
WHERE NOT pr.supplier_funded AND p.list_price >= 2
GROUP BY c.customer_id, c.postcode, c.segment, st.store_name
ORDER BY discount DESC, c.customer_id
LIMIT 250
