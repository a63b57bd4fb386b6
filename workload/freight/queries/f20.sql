-- The largest shipper and consignee pairs of each industry (6 tables, a window over a wide aggregate).
SELECT * FROM (
  SELECT ac.industry, ac.account_name, a.city, a.street_line, sum(c.amount) AS revenue,
         sum(sum(c.amount)) OVER (PARTITION BY ac.account_name) AS account_revenue,
         row_number() OVER (PARTITION BY ac.industry ORDER BY sum(c.amount) DESC, ac.account_name, a.city, a.street_line) AS pair_rank
  FROM charges c
  JOIN invoices i ON i.invoice_number = c.invoice_number
  JOIN shipments s ON s.tracking_number = c.tracking_number
  JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
  JOIN accounts ac ON ac.account_code = b.account_code
  JOIN addresses a ON a.address_code = s.address_code
  WHERE i.issued_date >= DATE '2025-01-01'
  GROUP BY 1, 2, 3, 4
) pairs
WHERE pair_rank <= 50
ORDER BY industry, pair_rank
