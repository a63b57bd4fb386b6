-- Each customer's main department (6 tables, a large aggregate, row_number).
SELECT c.segment, st.region, ranked.department, count(*) AS customer_count, sum(ranked.spend) AS spend
FROM (
  SELECT b.customer_id, cat.department, sum(s.net_amount) AS spend,
         row_number() OVER (PARTITION BY b.customer_id ORDER BY sum(s.net_amount) DESC, cat.department) AS spend_rank
  FROM sales s
  JOIN baskets b ON b.basket_id = s.basket_id
  JOIN products p ON p.product_id = s.product_id
  JOIN categories cat ON cat.category_id = p.category_id
  GROUP BY b.customer_id, cat.department
) ranked
JOIN customers c ON c.customer_id = ranked.customer_id
JOIN stores st ON st.store_id = c.home_store_id
WHERE ranked.spend_rank = 1
GROUP BY c.segment, st.region, ranked.department
ORDER BY spend DESC
