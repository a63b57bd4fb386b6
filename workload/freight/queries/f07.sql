-- On-time delivery by the carrier of each shipment's last leg (7 tables, row_number filter).
WITH last_leg AS (
  SELECT l.*, row_number() OVER (PARTITION BY tracking_number ORDER BY loaded_date DESC, leg_id DESC) AS recency
  FROM legs l
)
SELECT ca.carrier_name, h.hub_type, co.trade_zone, count(*) AS shipment_count,
       sum(CASE WHEN s.delivered_date <= s.ship_date + s.promised_days THEN 1 ELSE 0 END) AS on_time_count
FROM shipments s
JOIN last_leg l ON l.tracking_number = s.tracking_number AND l.recency = 1
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN carriers ca ON ca.carrier_code = m.carrier_code
JOIN hubs h ON h.hub_code = m.destination_hub
JOIN addresses a ON a.address_code = s.address_code
JOIN countries co ON co.country_code = a.country_code
GROUP BY 1, 2, 3
