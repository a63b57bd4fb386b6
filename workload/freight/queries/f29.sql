-- Shipments that could have been consolidated (7 tables, a join back to an aggregate on a computed three-column key).
WITH consignments AS (
  SELECT s.tracking_number, s.weight_kg, s.service_level, b.account_code, upper(a.city) AS city,
         CAST(date_trunc('week', s.ship_date) AS DATE) AS ship_week
  FROM shipments s
  JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
  JOIN addresses a ON a.address_code = s.address_code
  WHERE s.service_level <> 'Bulk'
), candidates AS (
  SELECT account_code, city, ship_week, min(tracking_number) AS first_tracking_number
  FROM consignments
  GROUP BY 1, 2, 3
  HAVING count(*) > 1 OR sum(weight_kg) < 3
)
SELECT ac.account_tier, x.service_level, i.invoice_status, count(DISTINCT x.tracking_number) AS shipment_count,
       sum(CASE WHEN x.tracking_number <> k.first_tracking_number THEN c.amount ELSE 0 END) AS avoidable_amount
FROM consignments x
JOIN candidates k ON k.account_code = x.account_code AND k.city = x.city AND k.ship_week = x.ship_week
JOIN accounts ac ON ac.account_code = x.account_code
JOIN charges c ON c.tracking_number = x.tracking_number AND c.charge_type IN ('Freight', 'Fuel')
LEFT JOIN invoices i ON i.invoice_number = c.invoice_number
GROUP BY 1, 2, 3
