-- Days between deliveries to an address (6 tables, window over a hot and a NULL key).
SELECT co.trade_zone, a.address_type, ac.industry, cm.is_hazardous, count(*) AS shipment_count,
       count(s.previous_date) AS repeat_count, avg(s.ship_date - s.previous_date) AS mean_gap_days
FROM (SELECT address_code, office_code, booking_number, tariff_code, ship_date,
             lag(ship_date) OVER (PARTITION BY address_code ORDER BY ship_date, tracking_number) AS previous_date
      FROM shipments) s
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN commodities cm ON cm.tariff_code = s.tariff_code
LEFT JOIN accounts ac ON ac.account_code = b.account_code
LEFT JOIN addresses a ON a.address_code = s.address_code
LEFT JOIN countries co ON co.country_code = a.country_code
GROUP BY 1, 2, 3, 4
