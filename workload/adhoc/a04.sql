SELECT sp.display_location, b.tender_type, count(*) AS line_count,
       max(b.line_count) AS first_measure, sum(s.quantity * l.unit_cost) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
WHERE b.line_count >= 30 AND s.line_number >= 25
  AND b.basket_date >= DATE '2026-04-01' AND s.sale_date >= DATE '2026-04-01'
GROUP BY sp.display_location, b.tender_type
