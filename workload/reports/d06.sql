-- Last month's revenue by age band and hour (6 tables, the date filter is on the sales only).
SELECT c.age_band, extract(hour FROM b.checkout_time) AS checkout_hour, cat.is_perishable, st.store_format,
       sum(s.net_amount) AS revenue
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN stores st ON st.store_id = s.store_id
WHERE s.sale_date BETWEEN DATE '2026-11-01' AND DATE '2026-11-30'
GROUP BY 1, 2, 3, 4
ORDER BY revenue DESC
