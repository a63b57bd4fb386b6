SELECT su.tier, b.channel, count(*) AS line_count,
       sum(i.wasted_units) AS first_measure, sum(s.net_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
WHERE l.received_date < DATE '2024-07-01' AND s.sale_date < DATE '2024-07-01'
  AND cal.fiscal_year = 2025 AND cal.month_number = 12
GROUP BY su.tier, b.channel
