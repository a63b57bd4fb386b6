-- Lines sold far below their product's mean price (7 tables, correlated scalar subquery).
SELECT st.region, cat.department, b.tender_type, pr.mechanic, count(*) AS line_count, sum(s.discount_amount) AS discount
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
WHERE s.sale_date >= DATE '2026-12-27' - INTERVAL '6 months'
  AND s.net_amount < 0.6137 * s.quantity * (SELECT avg(x.unit_price) FROM sales x WHERE x.product_id = s.product_id AND x.store_id = s.store_id)
GROUP BY 1, 2, 3, 4
