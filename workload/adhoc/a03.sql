SELECT cal.month_number, p.product_name, count(*) AS line_count,
       sum(s.quantity) AS first_measure, sum(s.quantity * l.unit_cost) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE b.line_count >= 30 AND s.line_number >= 25
  AND st.store_format = 'Express'
GROUP BY cal.month_number, p.product_name
