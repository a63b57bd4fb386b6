-- Baskets that lost money (6 tables, a large lookup, then grouping by the distribution key).
WITH basket_margins AS (
  SELECT s.basket_id, sum(s.net_amount - s.quantity * l.unit_cost) AS margin
  FROM sales s JOIN lots l ON l.lot_id = s.lot_id
  GROUP BY s.basket_id
)
SELECT st.store_format, c.segment, cal.fiscal_year, count(*) AS basket_count, sum(m.margin) AS loss
FROM basket_margins m
JOIN baskets b ON b.basket_id = m.basket_id
JOIN stores st ON st.store_id = b.store_id
JOIN calendar cal ON cal.calendar_date = b.basket_date
LEFT JOIN customers c ON c.customer_id = b.customer_id
WHERE m.margin < 0
GROUP BY st.store_format, c.segment, cal.fiscal_year
ORDER BY loss
