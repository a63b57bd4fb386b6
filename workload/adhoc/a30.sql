SELECT b.channel, r.reason, count(*) AS line_count,
       count(DISTINCT c.customer_id) AS first_measure, sum(s.quantity) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE cal.fiscal_year = 2025 AND cal.month_number = 12
  AND l.expiry_date < s.sale_date + 10
GROUP BY b.channel, r.reason
