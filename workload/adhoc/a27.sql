SELECT l.warehouse_code, cal.month_number, count(*) AS line_count,
       max(b.line_count) AS first_measure, sum(r.refund_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN products p ON p.product_id = s.product_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE b.basket_date >= DATE '2026-04-01' AND s.sale_date >= DATE '2026-04-01'
GROUP BY l.warehouse_code, cal.month_number
