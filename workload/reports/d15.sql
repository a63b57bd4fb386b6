-- Margin with subtotals (7 tables, ROLLUP over a large lookup).
SELECT st.region, cat.department, b.channel, sum(s.net_amount - s.quantity * l.unit_cost) AS margin
FROM sales s
JOIN lots l ON l.lot_id = s.lot_id
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE cal.month_number IN (6, 7, 8)
GROUP BY ROLLUP (st.region, cat.department, b.channel)
ORDER BY margin DESC
