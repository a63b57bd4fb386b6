-- A BI tool's fixed level of detail (8 tables, joins on IS NOT DISTINCT FROM).
SELECT t0.region, t0.segment, CASE WHEN t1.lifetime_spend >= 20000 THEN 'High' WHEN t1.lifetime_spend >= 8000 THEN 'Middle' ELSE 'Low' END AS spend_band,
       SUM(t0.net_amount) AS revenue, SUM(CASE WHEN t0.is_private_label THEN t0.net_amount END) AS private_label_revenue
FROM (SELECT s.*, b.customer_id, c.segment, st.region, p.is_private_label, cat.department
      FROM sales s
      JOIN baskets b ON b.basket_id = s.basket_id
      LEFT JOIN customers c ON c.customer_id = b.customer_id
      JOIN stores st ON st.store_id = s.store_id
      JOIN products p ON p.product_id = s.product_id
      JOIN categories cat ON cat.category_id = p.category_id) t0
INNER JOIN (SELECT b.customer_id, SUM(s.net_amount) AS lifetime_spend
            FROM sales s
            JOIN baskets b ON b.basket_id = s.basket_id
            GROUP BY 1) t1 ON (t0.customer_id IS NOT DISTINCT FROM t1.customer_id)
WHERE CAST(EXTRACT(YEAR FROM t0.sale_date) AS INTEGER) = 2026 AND t0.department NOT IN ('Health', 'Household')
GROUP BY 1, 2, 3
HAVING COUNT(1) > 0
