-- Baskets by their share of private-label spending (6 tables, grouping by the distribution key).
SELECT st.region, c.segment, t.private_label_amount * 2 > t.amount AS is_mostly_private_label,
       count(*) AS basket_count, sum(t.amount) AS revenue
FROM (
  SELECT s.basket_id, sum(s.net_amount) AS amount,
         sum(CASE WHEN p.is_private_label THEN s.net_amount ELSE 0 END) AS private_label_amount
  FROM sales s
  JOIN products p ON p.product_id = s.product_id
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  WHERE cal.day_name NOT IN ('Saturday', 'Sunday')
  GROUP BY s.basket_id
) t
JOIN baskets b ON b.basket_id = t.basket_id
JOIN stores st ON st.store_id = b.store_id
JOIN customers c ON c.customer_id = b.customer_id
GROUP BY 1, 2, 3
ORDER BY revenue DESC
