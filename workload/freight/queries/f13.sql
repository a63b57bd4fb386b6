-- Shipments that departed and were never invoiced (8 tables, semi and anti joins of large joins).
SELECT b.office_code, ac.account_tier, cm.commodity_group, count(*) AS shipment_count, sum(s.declared_value) AS declared_value
FROM shipments s
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN commodities cm ON cm.tariff_code = s.tariff_code
LEFT JOIN accounts ac ON ac.account_code = b.account_code
WHERE EXISTS (SELECT 1 FROM legs l
              JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
              WHERE l.tracking_number = s.tracking_number AND m.departure_date < DATE '2026-10-01')
  AND NOT EXISTS (SELECT 1 FROM charges c
                  JOIN invoices i ON i.invoice_number = c.invoice_number
                  WHERE c.tracking_number = s.tracking_number AND i.invoice_status IN ('Paid', 'Open'))
GROUP BY 1, 2, 3
