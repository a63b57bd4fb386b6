SELECT st.store_name, p.is_private_label, count(*) AS line_count,
       count(DISTINCT c.customer_id) AS first_measure, sum(s.quantity) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE cat.is_perishable AND cat.department = 'Meat'
GROUP BY st.store_name, p.is_private_label
