-- Price changes of each product in each store (a window over a year of sales).
SELECT count(*) FILTER (WHERE unit_price <> previous_price) AS change_count
FROM (SELECT unit_price, lag(unit_price) OVER (PARTITION BY product_id, store_id ORDER BY scan_time, basket_id, line_number) AS previous_price FROM sales WHERE sale_date >= DATE '2026-01-01') s
