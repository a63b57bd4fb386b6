-- Audit sample with every free-text field (8 tables, seven large, wide rows).
SELECT c.charge_id, l.leg_id, s.tracking_number, s.goods_description, b.instructions, a.street_line, a.access_notes,
       l.handling_notes, m.remarks, i.payment_terms, ca.carrier_name,
       c.amount + l.leg_cost + 10 * m.delay_hours - b.quoted_amount AS overrun
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN addresses a ON a.address_code = s.address_code
JOIN legs l ON l.tracking_number = s.tracking_number
JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
JOIN carriers ca ON ca.carrier_code = m.carrier_code
ORDER BY overrun DESC, c.charge_id, l.leg_id
LIMIT 500
