-- The dearest line of each basket in 2026 (6 tables, two windows over sales lines).
SELECT cat.department, c.segment, st.store_format, count(*) AS basket_count,
       sum(s.net_amount) AS line_revenue, sum(s.basket_value) AS basket_revenue
FROM (SELECT basket_id, product_id, net_amount, sum(net_amount) OVER (PARTITION BY basket_id) AS basket_value,
             row_number() OVER (PARTITION BY basket_id ORDER BY net_amount DESC, line_number) AS line_rank
      FROM sales WHERE sale_date >= DATE '2026-01-01') s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = b.store_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE s.line_rank = 1 AND b.line_count >= 3
GROUP BY 1, 2, 3
