-- Holiday revenue by tender type (6 tables, the date filter is on the baskets only).
SELECT b.tender_type, cat.department, st.region, sum(s.net_amount) AS revenue
FROM baskets b
JOIN calendar cal ON cal.calendar_date = b.basket_date
JOIN sales s ON s.basket_id = b.basket_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN stores st ON st.store_id = b.store_id
WHERE cal.is_holiday
GROUP BY b.tender_type, cat.department, st.region
ORDER BY revenue DESC
