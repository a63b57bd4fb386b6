-- Sales beside four kinds of exceptions (6 tables, outer joins). The four large build sides fit in
-- memory together when they are repartitioned, but only two at a time when they are replicated.
SELECT cal.fiscal_year, count(*) AS line_count, count(l.lot_id) AS warehouse_line_count,
       sum(r.refund_amount) AS refunds, sum(i.stockout_hours) AS stockout_hours,
       sum(s.quantity * sp.shelf_price) AS entrance_revenue
FROM sales s
JOIN calendar cal ON cal.calendar_date = s.sale_date
LEFT JOIN lots l ON l.lot_id = s.lot_id AND l.warehouse_code IN ('DC-1', 'DC-2')
LEFT JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
  AND r.reason = 'Spoiled'
LEFT JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id
  AND i.week_id = cal.week_id AND i.stockout_hours > 31
LEFT JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id
  AND sp.week_id = cal.week_id AND sp.display_location = 'Entrance' AND sp.competitor_price IS NULL
GROUP BY cal.fiscal_year
