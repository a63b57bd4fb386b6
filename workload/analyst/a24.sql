-- Repeat purchases of a snack, by the promotion of the first one (6 tables, windows over a join).
WITH purchases AS (
  SELECT b.customer_id, s.promotion_id, p.is_private_label,
         row_number() OVER (PARTITION BY b.customer_id, s.product_id ORDER BY s.scan_time, s.basket_id, s.line_number) AS purchase_number,
         count(*) OVER (PARTITION BY b.customer_id, s.product_id) AS purchase_count
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  WHERE lower(cat.department) = 'snacks'
)
SELECT coalesce(pr.mechanic, 'Full price') AS mechanic, c.segment, s.is_private_label, count(*) AS trial_count,
       avg(CASE WHEN s.purchase_count > 1 THEN 1.0 ELSE 0 END) AS repeat_rate
FROM purchases s
JOIN customers c ON c.customer_id = s.customer_id
LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
WHERE s.purchase_number = 1
GROUP BY 1, 2, 3
