-- The baskets with the largest savings against the competitor (6 tables, a large lookup, top-N of groups).
SELECT b.receipt_code, st.store_name, c.segment, t.saving
FROM (
  SELECT s.basket_id, sum(s.quantity * sp.competitor_price - s.net_amount) AS saving
  FROM sales s
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
  WHERE sp.competitor_price IS NOT NULL AND s.sale_date >= DATE '2025-10-01'
  GROUP BY s.basket_id
) t
JOIN baskets b ON b.basket_id = t.basket_id
JOIN stores st ON st.store_id = b.store_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
ORDER BY t.saving DESC, b.receipt_code
LIMIT 100
