-- Consignees for which an account paid in 2025 but booked nothing in 2026 (8 tables, EXCEPT on a composite string key).
WITH lost AS (
  SELECT i.account_code, s.address_code
  FROM invoices i
  JOIN charges c ON c.invoice_number = i.invoice_number
  JOIN shipments s ON s.tracking_number = c.tracking_number
  WHERE extract(year FROM i.paid_date) = 2025
  EXCEPT
  SELECT b.account_code, s.address_code
  FROM bookings b
  JOIN shipments s USING (office_code, booking_number)
  WHERE extract(year FROM b.booked_date) = 2026
)
SELECT ac.account_code, ac.account_name, co.trade_zone, count(*) AS consignee_count, count(DISTINCT a.city) AS city_count,
       min(a.city || ', ' || a.street_line) AS sample_address
FROM lost x
JOIN accounts ac ON ac.account_code = x.account_code
JOIN addresses a ON a.address_code = x.address_code
JOIN countries co ON co.country_code = a.country_code
WHERE a.address_type <> 'Residence'
GROUP BY 1, 2, 3
ORDER BY consignee_count DESC, ac.account_code, co.trade_zone
LIMIT 300
