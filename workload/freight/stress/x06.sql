-- Four chained outer joins.
SELECT b.sales_channel, m.delay_cause, i.invoice_status, count(*) AS row_count, sum(c.amount) AS amount
FROM bookings b
LEFT JOIN shipments s ON b.office_code = s.office_code AND b.booking_number = s.booking_number
LEFT JOIN legs l ON l.tracking_number = s.tracking_number
LEFT JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
LEFT JOIN charges c ON c.tracking_number = s.tracking_number
LEFT JOIN invoices i ON i.invoice_number = c.invoice_number
GROUP BY 1, 2, 3
