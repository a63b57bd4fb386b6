-- Transport cost by origin, destination and incoterm (8 tables, five large, no filter).
SELECT h.country_code AS origin, co.trade_zone, ca.transport_mode, b.incoterm,
       sum(l.leg_cost) AS total_cost, sum(s.weight_kg) AS weight_kg, avg(m.delay_hours) AS mean_delay_hours
FROM legs l, manifests m, shipments s, bookings b, addresses a, countries co, hubs h, carriers ca
WHERE m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number AND s.tracking_number = l.tracking_number
  AND b.office_code = s.office_code AND b.booking_number = s.booking_number AND a.address_code = s.address_code
  AND co.country_code = a.country_code AND h.hub_code = m.origin_hub AND ca.carrier_code = m.carrier_code
GROUP BY 1, 2, 3, 4
