-- Traceability of sales lines (6 tables, a large outer lookup with NULL keys).
SELECT st.region, cal.fiscal_year, cal.fiscal_quarter, coalesce(su.country, 'unknown') AS origin,
       count(*) AS line_count, count(*) FILTER (WHERE l.is_recalled) AS recalled_count, count(pr.mechanic) AS promoted_count
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
LEFT JOIN lots l ON l.lot_id = s.lot_id
LEFT JOIN suppliers su ON su.supplier_id = l.supplier_id
LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
GROUP BY 1, 2, 3, 4
ORDER BY 1, 2, 3, 4
