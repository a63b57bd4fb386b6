-- One store's daily takings and refunds over a half year (6 tables, selective, outer joins).
SELECT s.sale_date, b.channel, sum(s.net_amount) AS revenue, sum(r.refund_amount) AS refunds,
       count(pr.promotion_id) AS app_promotion_count, max(p.list_price) AS highest_list_price
FROM stores st
JOIN sales s ON s.store_id = st.store_id
JOIN baskets b ON b.basket_id = s.basket_id
JOIN products p ON p.product_id = s.product_id
LEFT JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id AND pr.media = 'App'
WHERE st.store_name = 'Siltmark #4' AND s.sale_date >= DATE '2026-07-01'
GROUP BY s.sale_date, b.channel
ORDER BY s.sale_date, b.channel
