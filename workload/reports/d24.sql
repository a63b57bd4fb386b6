-- Each promotion's margin and returns (7 tables, a large lookup and a co-located outer join).
SELECT pr.promotion_name, pr.media, sum(s.net_amount - s.quantity * l.unit_cost) AS margin,
       count(r.reason) AS return_count, min(s.sale_date) AS first_date, max(s.sale_date) AS last_date
FROM promotions pr
JOIN sales s ON s.promotion_id = pr.promotion_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = b.store_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
LEFT JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE b.channel <> 'Delivery' AND (st.store_format = 'Superstore' OR su.tier = 1)
GROUP BY pr.promotion_name, pr.media
ORDER BY margin, pr.promotion_name
LIMIT 200
