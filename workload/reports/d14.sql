-- Baskets with both meat and bakery items (8 tables, two semi joins).
SELECT st.store_format, b.channel, count(*) AS basket_count, sum(b.line_count) AS line_count
FROM baskets b
JOIN stores st ON st.store_id = b.store_id
WHERE b.basket_date >= DATE '2025-04-01'
  AND b.basket_id IN (SELECT s.basket_id FROM sales s
                      JOIN products p ON p.product_id = s.product_id
                      JOIN categories cat ON cat.category_id = p.category_id WHERE cat.department = 'Meat')
  AND b.basket_id IN (SELECT s.basket_id FROM sales s
                      JOIN products p ON p.product_id = s.product_id
                      JOIN categories cat ON cat.category_id = p.category_id WHERE cat.department = 'Bakery')
GROUP BY st.store_format, b.channel
ORDER BY basket_count DESC
