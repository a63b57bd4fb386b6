-- Revenue by payer industry, sales channel and destination (7 tables, five large, no filter).
SELECT ac.industry, b.sales_channel, co.trade_zone, i.invoice_status,
       count(*) AS charge_count, sum(c.amount) AS revenue
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN addresses a ON a.address_code = s.address_code
JOIN countries co ON co.country_code = a.country_code
LEFT JOIN accounts ac ON ac.account_code = i.account_code
GROUP BY 1, 2, 3, 4
ORDER BY revenue DESC
