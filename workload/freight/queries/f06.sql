-- Quoted against billed amounts of each booking (6 tables, aggregate on a composite key).
WITH billed AS (
  SELECT s.office_code, s.booking_number, sum(c.amount) AS amount, max(i.paid_date) AS paid_date,
         count(DISTINCT c.charge_type) AS charge_type_count
  FROM charges c
  JOIN invoices i ON i.invoice_number = c.invoice_number
  JOIN shipments s ON s.tracking_number = c.tracking_number
  GROUP BY 1, 2
)
SELECT co.trade_zone, b.sales_channel, x.charge_type_count, count(*) AS booking_count,
       sum(x.amount - b.quoted_amount) AS difference, avg(x.paid_date - b.booked_date) AS mean_days_to_cash
FROM bookings b
LEFT JOIN billed x USING (office_code, booking_number)
LEFT JOIN accounts ac ON ac.account_code = b.account_code
LEFT JOIN countries co ON co.country_code = ac.country_code
GROUP BY 1, 2, 3
