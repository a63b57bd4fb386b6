SELECT pr.mechanic, hs.region, count(*) AS line_count,
       sum(r.refund_amount) AS first_measure, sum(s.net_amount) AS second_measure
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores hs ON hs.store_id = c.home_store_id
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
WHERE b.basket_date >= DATE '2026-04-01' AND s.sale_date >= DATE '2026-04-01'
GROUP BY pr.mechanic, hs.region
