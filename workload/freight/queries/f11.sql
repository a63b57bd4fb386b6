-- Reach of each carrier in 2026 (6 tables, three distinct counts of strings).
SELECT ca.carrier_name, a.address_type, count(DISTINCT b.account_code) AS account_count,
       count(DISTINCT a.address_code) AS address_count, count(DISTINCT m.manifest_number) AS manifest_count,
       sum(l.leg_cost) AS total_cost
FROM shipments s
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN addresses a ON a.address_code = s.address_code
JOIN legs l ON l.tracking_number = s.tracking_number
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN carriers ca ON ca.carrier_code = m.carrier_code
WHERE extract(year FROM s.ship_date) = 2026
GROUP BY 1, 2
