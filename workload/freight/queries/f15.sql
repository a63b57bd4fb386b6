-- Profit and loss with subtotals (8 tables, UNION ALL of large joins, ROLLUP).
WITH ledger AS (
  SELECT c.tracking_number, i.issued_date AS posted_date, c.ledger_account, c.amount
  FROM charges c
  JOIN invoices i ON i.invoice_number = c.invoice_number
  UNION ALL
  SELECT l.tracking_number, m.departure_date, 'Cost / Transport / ' || ca.transport_mode, -l.leg_cost
  FROM legs l
  JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
  JOIN carriers ca ON ca.carrier_code = m.carrier_code
)
SELECT extract(year FROM e.posted_date) AS posted_year, e.ledger_account, b.sales_channel, a.address_type,
       sum(e.amount) AS amount, count(*) AS entry_count
FROM ledger e
JOIN shipments s ON s.tracking_number = e.tracking_number
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN addresses a ON a.address_code = s.address_code
GROUP BY ROLLUP (extract(year FROM e.posted_date), e.ledger_account, b.sales_channel, a.address_type)
