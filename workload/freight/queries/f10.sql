-- Cross-border charges billed to a third party or at risk (10 tables, filters that span tables).
SELECT payer.account_tier, ac.industry, c.charge_type, m.delay_cause, count(*) AS charge_count, sum(c.amount) AS amount
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN accounts payer ON payer.account_code = i.account_code
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN accounts ac ON ac.account_code = b.account_code
JOIN addresses a ON a.address_code = s.address_code
JOIN legs l ON l.tracking_number = s.tracking_number
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN hubs h ON h.hub_code = m.origin_hub
WHERE h.country_code <> a.country_code AND i.issued_date >= b.booked_date AND m.departure_date >= s.ship_date - 2
  AND (payer.account_name <> ac.account_name OR (l.handling_notes LIKE 'Damaged%' AND s.goods_description ILIKE '%upright%'))
GROUP BY 1, 2, 3, 4
