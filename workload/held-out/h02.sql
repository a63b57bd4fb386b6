-- Promoted sales by display and remaining stock (7 tables, two lookups on one composite key).
SELECT pr.mechanic, sp.display_location, st.store_format, i.on_hand_units / 100 AS stock_band,
       count(*) AS line_count, sum(s.discount_amount) AS discount
FROM sales s
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id
JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
WHERE pr.discount_percent >= 20 AND p.list_price > 1
GROUP BY pr.mechanic, sp.display_location, st.store_format, i.on_hand_units / 100
ORDER BY discount DESC
