-- Account and address pairs of 2025 that did not return (set operations over joins).
SELECT count(*) AS pair_count FROM (
  SELECT b.account_code, s.address_code FROM shipments s JOIN bookings b USING (office_code, booking_number) WHERE s.ship_date < DATE '2026-01-01'
  EXCEPT
  SELECT b.account_code, s.address_code FROM shipments s JOIN bookings b USING (office_code, booking_number) WHERE s.ship_date >= DATE '2026-01-01') lost
