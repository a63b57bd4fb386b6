-- Sales, refunds and waste in one report (9 tables, UNION ALL of three facts, ROLLUP).
WITH movements AS (
  SELECT 'Sale' AS movement, s.store_id, s.product_id, s.net_amount AS amount
  FROM sales s WHERE s.sale_date >= DATE '2025-12-29'
  UNION ALL
  SELECT 'Refund', s.store_id, s.product_id, -r.refund_amount
  FROM sales s
  JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
  WHERE r.return_date >= DATE '2025-12-29'
  UNION ALL
  SELECT 'Waste', store_id, product_id, -i.wasted_units * sp.shelf_price
  FROM inventory i JOIN store_prices sp USING (store_id, product_id, week_id)
  WHERE week_id IN (SELECT week_id FROM calendar WHERE fiscal_year = 2026)
)
SELECT st.region, cat.department, s.movement, sum(s.amount) AS amount
FROM movements s
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
GROUP BY ROLLUP (st.region, cat.department, s.movement)
