-- Baskets to review for any of three reasons (9 tables, UNION).
WITH flagged AS (
  SELECT s.basket_id FROM sales s JOIN lots l ON l.lot_id = s.lot_id WHERE l.is_recalled OR l.expiry_date < s.sale_date
  UNION
  SELECT basket_id FROM returns WHERE reason IN ('Spoiled', 'Recall')
  UNION
  SELECT s.basket_id FROM sales s JOIN promotions pr ON pr.promotion_id = s.promotion_id WHERE s.scan_method = 'Keyed' AND pr.discount_percent >= 30
)
SELECT st.region, b.channel, c.age_band, count(*) AS basket_count, count(DISTINCT c.postcode) AS postcode_count
FROM flagged f
JOIN baskets b USING (basket_id)
JOIN stores st ON st.store_id = b.store_id
LEFT JOIN customers c ON c.customer_id = b.customer_id
GROUP BY CUBE (st.region, b.channel, c.age_band)
