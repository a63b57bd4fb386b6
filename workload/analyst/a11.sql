-- Customers who stopped ordering private-label meat (10 tables, IN and NOT EXISTS).
SELECT st.region, c.segment, c.age_band, count(*) AS customer_count
FROM customers c
JOIN stores st ON st.store_id = c.home_store_id
WHERE c.customer_id IN (
    SELECT b.customer_id FROM sales s
    JOIN baskets b ON b.basket_id = s.basket_id
    JOIN products p ON p.product_id = s.product_id
    JOIN categories cat ON cat.category_id = p.category_id
    WHERE cat.department = 'Meat' AND p.is_private_label AND s.sale_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31')
  AND NOT EXISTS (
    SELECT 1 FROM sales s
    JOIN baskets b ON b.basket_id = s.basket_id
    JOIN products p ON p.product_id = s.product_id
    JOIN categories cat ON cat.category_id = p.category_id
    WHERE b.customer_id = c.customer_id AND cat.department = 'Meat' AND p.is_private_label AND b.basket_date >= DATE '2026-07-01')
GROUP BY 1, 2, 3
