-- Disputed shipments without a recorded cause (7 tables, IN and NOT IN).
SELECT a.country_code, b.incoterm, s.service_level, count(*) AS shipment_count, max(s.goods_description) AS sample_goods
FROM shipments s
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
LEFT JOIN addresses a ON a.address_code = s.address_code
WHERE s.tracking_number IN (SELECT tracking_number FROM charges
                            WHERE invoice_number IN (SELECT invoice_number FROM invoices WHERE invoice_status = 'Disputed'))
  AND s.tracking_number NOT IN (SELECT l.tracking_number FROM legs l
                                LEFT JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
                                WHERE l.exception_code IS NOT NULL OR m.delay_hours > 0)
GROUP BY 1, 2, 3
