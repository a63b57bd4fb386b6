-- Sales in weeks without a stock record (6 tables, an anti join on a composite key).
SELECT st.region, cat.department, cal.fiscal_year, count(*) AS line_count, sum(s.net_amount) AS revenue
FROM sales s
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE NOT EXISTS (SELECT 1 FROM inventory i
                  WHERE i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id)
GROUP BY st.region, cat.department, cal.fiscal_year
ORDER BY revenue DESC
