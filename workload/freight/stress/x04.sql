-- Each shipment's share of its address and of its booking (two totals over different keys).
SELECT service_level, count(*) FILTER (WHERE 2 * weight_kg > address_weight_kg) AS address_majority_count,
       count(*) FILTER (WHERE 2 * weight_kg > booking_weight_kg) AS booking_majority_count
FROM (SELECT service_level, weight_kg, sum(weight_kg) OVER (PARTITION BY address_code) AS address_weight_kg,
             sum(weight_kg) OVER (PARTITION BY office_code, booking_number) AS booking_weight_kg
      FROM shipments) s
GROUP BY 1
