-- Remaining shelf life at the time of sale (7 tables, percentiles over sales lines).
SELECT cat.department, su.country, st.store_format, b.channel IN ('Pickup', 'Delivery') AS is_online,
       percentile_disc(0.25) WITHIN GROUP (ORDER BY l.expiry_date - s.sale_date) AS lower_quartile_days,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY l.expiry_date - s.sale_date) AS median_days, count(*) AS line_count
FROM sales s
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN stores st ON st.store_id = s.store_id
JOIN baskets b ON b.basket_id = s.basket_id
WHERE cat.is_perishable AND cat.department IN ('Produce', 'Dairy', 'Meat', 'Bakery')
GROUP BY 1, 2, 3, 4
