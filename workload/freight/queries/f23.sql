-- Each manifest's delay, allocated to its shippers by weight (7 tables, windows over a hot composite key between joins).
WITH shares AS (
  SELECT l.carrier_code, l.manifest_number, s.office_code, s.booking_number, s.address_code, s.weight_kg,
         sum(s.weight_kg) OVER manifest AS manifest_weight_kg, count(*) OVER manifest AS manifest_leg_count
  FROM legs l
  JOIN shipments s ON s.tracking_number = l.tracking_number
  WINDOW manifest AS (PARTITION BY l.carrier_code, l.manifest_number)
)
SELECT coalesce(ac.industry, 'Cash') AS industry, h.hub_type, a.address_type, x.manifest_leg_count > 1 AS is_consolidated,
       count(*) AS leg_count, sum(60 * m.delay_hours * x.weight_kg / x.manifest_weight_kg) AS allocated_delay_minutes,
       max(x.manifest_weight_kg) AS heaviest_manifest_kg
FROM shares x
JOIN manifests m ON m.carrier_code = x.carrier_code AND m.manifest_number = x.manifest_number
JOIN hubs h ON h.hub_code = m.origin_hub
JOIN bookings b ON b.office_code = x.office_code AND b.booking_number = x.booking_number
LEFT JOIN accounts ac ON ac.account_code = b.account_code
LEFT JOIN addresses a ON a.address_code = x.address_code
GROUP BY 1, 2, 3, 4
