-- Sell-through and refunds of each lot (7 tables, outer joins to two large aggregates).
SELECT su.country, l.warehouse_code, cat.is_perishable, count(*) AS lot_count,
       count(*) FILTER (WHERE sold.lot_id IS NULL) AS unsold_count, sum(sold.revenue - sold.units * l.unit_cost) AS margin,
       sum(refunded.refunds) AS refunds, avg(sold.last_date - l.received_date) AS mean_days_on_sale
FROM lots l
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN products p ON p.product_id = l.product_id
JOIN categories cat ON cat.category_id = p.category_id
LEFT JOIN (SELECT lot_id, sum(quantity) AS units, sum(net_amount) AS revenue, max(sale_date) AS last_date
           FROM sales GROUP BY 1) sold ON sold.lot_id = l.lot_id
LEFT JOIN (SELECT s.lot_id, sum(r.refund_amount) AS refunds
           FROM sales s
           JOIN returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number
           GROUP BY 1) refunded ON refunded.lot_id = l.lot_id
GROUP BY 1, 2, 3
