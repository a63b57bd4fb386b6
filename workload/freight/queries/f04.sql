-- Revenue by the wording of instructions, terms and access notes (6 tables, wide group keys).
SELECT b.instructions, i.payment_terms, a.access_notes, cm.is_hazardous,
       count(*) AS charge_count, sum(c.amount) AS revenue, max(s.goods_description) AS sample_goods, min(a.street_line) AS sample_street
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
LEFT JOIN addresses a ON a.address_code = s.address_code
JOIN commodities cm ON cm.tariff_code = s.tariff_code
GROUP BY 1, 2, 3, 4
