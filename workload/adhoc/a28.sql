SELECT pr.media, c.age_band, count(*) AS line_count,
       sum(r.refund_amount) AS first_measure, max(b.line_count) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE pr.discount_percent >= 40 AND s.discount_amount > 2
GROUP BY pr.media, c.age_band
