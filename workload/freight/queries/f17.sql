-- Goods that shared a manifest with hazardous goods (9 tables, a hot composite key, tables read twice).
WITH hazardous AS (
  SELECT l.carrier_code, l.manifest_number, sum(s.weight_kg) AS weight_kg
  FROM shipments s
  JOIN legs l ON l.tracking_number = s.tracking_number
  JOIN commodities cm ON cm.tariff_code = s.tariff_code
  WHERE cm.is_hazardous
  GROUP BY 1, 2
)
SELECT ca.transport_mode, s.goods_description, m.delay_cause, b.sales_channel,
       count(*) AS leg_count, sum(s.declared_value) AS declared_value, max(z.weight_kg) AS hazardous_weight_kg
FROM shipments s
JOIN legs l ON l.tracking_number = s.tracking_number
JOIN hazardous z ON z.carrier_code = l.carrier_code AND z.manifest_number = l.manifest_number
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN carriers ca ON ca.carrier_code = m.carrier_code
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
GROUP BY 1, 2, 3, 4
