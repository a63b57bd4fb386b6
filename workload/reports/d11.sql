-- Revenue in the three days before each holiday (6 tables, a join on a date range).
SELECT h.calendar_date AS holiday, cat.department, sum(s.net_amount) AS revenue
FROM calendar h
JOIN sales s ON s.sale_date BETWEEN h.calendar_date - 3 AND h.calendar_date - 1
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN suppliers su ON su.supplier_id = p.supplier_id
JOIN stores st ON st.store_id = s.store_id
WHERE h.is_holiday AND su.tier <= 2 AND st.floor_area > 2000
GROUP BY h.calendar_date, cat.department
ORDER BY holiday, cat.department
