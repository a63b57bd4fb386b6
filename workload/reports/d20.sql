-- Products scanned twice in one basket (6 tables, a self-join on two columns).
SELECT cat.department, b.channel, st.region, count(*) AS pair_count, sum(second_line.net_amount) AS repeated_revenue
FROM sales first_line
JOIN sales second_line ON second_line.basket_id = first_line.basket_id
  AND second_line.product_id = first_line.product_id AND second_line.line_number > first_line.line_number
JOIN baskets b ON b.basket_id = first_line.basket_id
JOIN stores st ON st.store_id = b.store_id
JOIN products p ON p.product_id = first_line.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE first_line.sale_date >= DATE '2026-04-01'
GROUP BY cat.department, b.channel, st.region
ORDER BY repeated_revenue DESC
