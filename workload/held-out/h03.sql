-- Days until a return, by reason and origin (7 tables, a small fact drives two large ones).
SELECT r.reason, su.country, b.channel, count(*) AS return_count,
       sum(r.return_date - s.sale_date) AS total_days, sum(r.refund_amount) AS refunds
FROM returns r
JOIN sales s ON s.basket_id = r.basket_id AND s.line_number = r.line_number
JOIN baskets b ON b.basket_id = r.basket_id
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE cat.department IN ('Meat', 'Frozen', 'Health')
GROUP BY r.reason, su.country, b.channel
ORDER BY refunds DESC
