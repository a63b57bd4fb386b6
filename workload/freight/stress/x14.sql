-- Shipments with damage or a disputed invoice (subqueries under OR).
SELECT b.incoterm, count(*) AS shipment_count, sum((SELECT max(l.leg_cost) FROM legs l WHERE l.tracking_number = s.tracking_number)) AS largest_costs
FROM shipments s JOIN bookings b USING (office_code, booking_number)
WHERE EXISTS (SELECT 1 FROM legs l WHERE l.tracking_number = s.tracking_number AND l.exception_code = 'Damaged')
   OR s.tracking_number IN (SELECT c.tracking_number FROM charges c JOIN invoices i USING (invoice_number) WHERE i.invoice_status = 'Disputed')
GROUP BY 1
