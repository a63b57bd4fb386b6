-- Products that a customer returned as spoiled and did not buy the next year (8 tables, EXCEPT).
SELECT cat.department, c.segment, p.is_private_label, count(*) AS lost_count, count(DISTINCT c.customer_id) AS customer_count
FROM (SELECT b.customer_id, s.product_id
      FROM sales s
      JOIN baskets b ON b.basket_id = s.basket_id
      JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
      WHERE r.reason = 'Spoiled' AND extract(year FROM r.return_date) = 2025
      EXCEPT
      SELECT b.customer_id, s.product_id
      FROM sales s
      JOIN baskets b ON b.basket_id = s.basket_id
      WHERE extract(year FROM b.basket_date) = 2026) lost
JOIN customers c ON c.customer_id = lost.customer_id
JOIN products p ON p.product_id = lost.product_id
JOIN categories cat ON cat.category_id = p.category_id
GROUP BY 1, 2, 3
