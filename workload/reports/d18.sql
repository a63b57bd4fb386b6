-- Mean line value and quantity by scan method (6 tables, averages, a comparison of timestamps).
SELECT s.scan_method, b.channel, st.store_format, cat.is_perishable,
       avg(s.net_amount) AS mean_amount, avg(s.quantity) AS mean_quantity, max(s.unit_price) AS highest_price
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = b.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN calendar cal ON cal.calendar_date = b.basket_date
WHERE s.scan_time < b.checkout_time - INTERVAL '3' MINUTE AND cal.fiscal_year = 2024
GROUP BY s.scan_method, b.channel, st.store_format, cat.is_perishable
ORDER BY 1, 2, 3, 4
