-- The latest shelf price before each return (LATERAL with a limit).
SELECT r.reason, count(*) AS return_count, sum(p.shelf_price) AS shelf_value
FROM returns r JOIN sales s USING (basket_id, line_number) JOIN calendar c ON c.calendar_date = r.return_date,
LATERAL (SELECT shelf_price FROM store_prices p WHERE p.store_id = s.store_id AND p.product_id = s.product_id AND p.week_id <= c.week_id ORDER BY p.week_id DESC LIMIT 1) p
GROUP BY 1
