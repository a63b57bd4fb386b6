-- Distinct counts with subtotals.
SELECT a.country_code, s.service_level, b.incoterm, count(DISTINCT b.account_code) AS account_count, count(DISTINCT s.address_code) AS address_count, sum(s.weight_kg) AS weight_kg
FROM shipments s
JOIN bookings b USING (office_code, booking_number)
JOIN addresses a ON a.address_code = s.address_code
GROUP BY CUBE (a.country_code, s.service_level, b.incoterm)
