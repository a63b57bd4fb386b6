-- The heaviest shipments of each city, with their texts (a rank filter over a wide join).
SELECT * FROM (
  SELECT a.city, a.street_line, s.tracking_number, s.goods_description, b.instructions, ac.account_name, s.declared_value,
         rank() OVER (PARTITION BY a.city ORDER BY s.declared_value DESC, s.tracking_number) AS value_rank,
         sum(s.declared_value) OVER (PARTITION BY a.city) AS city_value
  FROM shipments s JOIN bookings b USING (office_code, booking_number) JOIN addresses a USING (address_code) LEFT JOIN accounts ac USING (account_code)) r
WHERE value_rank <= 2
