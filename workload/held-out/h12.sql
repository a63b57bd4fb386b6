-- One warehouse's fresh goods by their age at the sale (7 tables, a selective large dimension).
SELECT s.sale_date - l.received_date AS age_days, cat.department, c.age_band, st.store_format,
       sum(s.quantity) AS units, sum(s.discount_amount) AS discount
FROM lots l
JOIN products p ON p.product_id = l.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN sales s ON s.lot_id = l.lot_id
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = s.store_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
WHERE l.warehouse_code = 'DC-7' AND cat.is_perishable
GROUP BY 1, 2, 3, 4
ORDER BY units DESC
