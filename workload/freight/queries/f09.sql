-- Revenue exposed to port congestion (10 tables, correlated filters).
SELECT ca.alliance, ac.industry, co.trade_zone, count(*) AS charge_count, sum(c.amount) AS revenue, max(m.delay_hours) AS worst_delay
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN accounts ac ON ac.account_code = b.account_code
JOIN addresses a ON a.address_code = s.address_code
JOIN countries co ON co.country_code = a.country_code
JOIN legs l ON l.tracking_number = s.tracking_number
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN carriers ca ON ca.carrier_code = m.carrier_code
WHERE s.service_level = 'Bulk' AND s.weight_kg >= 200 AND s.promised_days > 20
  AND ca.transport_mode = 'Ocean' AND m.delay_cause = 'Port congestion' AND m.delay_hours > 12
  AND b.sales_channel = 'API' AND b.incoterm = 'DDP'
  AND c.charge_type = 'Freight' AND c.ledger_account LIKE '%/ Freight' AND c.amount > 300
  AND i.invoice_status = 'Paid' AND i.paid_date IS NOT NULL
GROUP BY 1, 2, 3
