-- Sales in the week after a stockout (8 tables, a computed join key).
SELECT cat.department, b.channel, c.segment, sum(s.quantity) AS units,
       sum(s.net_amount) FILTER (WHERE sp.shelf_price > sp.competitor_price) AS revenue_above_competitor,
       sum(s.discount_amount) / nullif(sum(s.net_amount + s.discount_amount), 0) AS discount_rate
FROM sales s
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id + 1 = cal.week_id
LEFT JOIN store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id
JOIN baskets b ON b.basket_id = s.basket_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE i.stockout_hours > 0 OR i.on_hand_units < 10
GROUP BY 1, 2, 3
