-- Spending away from the home store (7 tables, one dimension in two roles).
SELECT home.region AS home_region, visited.region AS visited_region, cat.department,
       sum(s.net_amount) AS revenue, sum(s.quantity) AS units
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores home ON home.store_id = c.home_store_id
JOIN stores visited ON visited.store_id = b.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE home.region <> visited.region AND c.customer_id <> 0
GROUP BY home.region, visited.region, cat.department
ORDER BY revenue DESC
