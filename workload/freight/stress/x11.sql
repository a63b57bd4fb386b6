-- Shipments that another one to the same address follows within a week (EXISTS with a band on a hot key).
SELECT s.service_level, count(*) AS shipment_count
FROM shipments s
WHERE EXISTS (SELECT 1 FROM shipments n WHERE n.address_code = s.address_code AND n.ship_date > s.ship_date AND n.ship_date <= s.ship_date + 7)
GROUP BY 1
