-- Charges of the accounts that booked or pay them (a join on OR).
SELECT ac.industry, count(*) AS charge_count, sum(c.amount) AS amount
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN accounts ac ON ac.account_code = b.account_code OR ac.account_code = i.account_code
GROUP BY 1
