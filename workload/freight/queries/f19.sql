-- Transit time percentiles by lane (8 tables, ordered-set aggregates over skewed groups).
SELECT origin.trade_zone AS origin_zone, co.trade_zone AS destination_zone, b.incoterm, count(*) AS leg_count,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY s.delivered_date - b.booked_date) AS median_days,
       percentile_cont(0.95) WITHIN GROUP (ORDER BY s.delivered_date - b.booked_date) AS p95_days
FROM shipments s
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN addresses a ON a.address_code = s.address_code
JOIN countries co ON co.country_code = a.country_code
JOIN legs l ON l.tracking_number = s.tracking_number
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN hubs h ON h.hub_code = m.origin_hub
JOIN countries origin ON origin.country_code = h.country_code
WHERE s.delivered_date IS NOT NULL
GROUP BY 1, 2, 3
