-- The latest shipment to each address (a rank filter over wide rows).
SELECT a.country_code, s.goods_description, b.instructions, count(*) AS address_count
FROM (SELECT *, row_number() OVER (PARTITION BY address_code ORDER BY ship_date DESC, tracking_number) AS recency, count(*) OVER (PARTITION BY address_code) AS shipment_count FROM shipments) s
JOIN addresses a ON a.address_code = s.address_code
JOIN bookings b USING (office_code, booking_number)
WHERE s.recency = 1 AND s.shipment_count > 1
GROUP BY 1, 2, 3
