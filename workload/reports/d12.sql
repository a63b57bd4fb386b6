-- The value of stock and waste by supplier (7 tables, no sales).
SELECT su.supplier_name, st.region, sum(i.on_hand_units * sp.shelf_price) AS stock_value,
       sum(i.wasted_units * sp.shelf_price) AS waste_value
FROM inventory i
JOIN store_prices sp USING (store_id, product_id, week_id)
JOIN (SELECT DISTINCT week_id FROM calendar WHERE fiscal_quarter = 4) w USING (week_id)
JOIN stores st USING (store_id)
JOIN products p USING (product_id)
JOIN suppliers su USING (supplier_id)
JOIN categories cat USING (category_id)
WHERE cat.is_perishable
GROUP BY su.supplier_name, st.region
ORDER BY waste_value DESC, su.supplier_name, st.region
LIMIT 150
