-- Bookings above their account's mean (a correlated subquery on a hot key).
SELECT b.sales_channel, a.address_type, count(*) AS shipment_count, count(DISTINCT s.tracking_number) AS tracking_count, count(DISTINCT a.city) AS city_count
FROM bookings b
JOIN shipments s ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN addresses a ON a.address_code = s.address_code
WHERE b.quoted_amount > (SELECT avg(o.quoted_amount) FROM bookings o WHERE o.account_code = b.account_code)
GROUP BY 1, 2
