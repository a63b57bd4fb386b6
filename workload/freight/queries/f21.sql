-- Receivables by age at the middle of 2026 (7 tables, an aggregate for each invoice, GROUPING SETS).
WITH balances AS (
  SELECT c.invoice_number, sum(c.amount) AS balance, max(s.delivered_date) AS delivered_date,
         bool_or(b.sales_channel = 'Agent') AS has_agent, min(co.trade_zone) AS trade_zone
  FROM charges c
  LEFT JOIN shipments s ON s.tracking_number = c.tracking_number
  LEFT JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
  LEFT JOIN addresses a ON a.address_code = s.address_code
  LEFT JOIN countries co ON co.country_code = a.country_code
  GROUP BY 1
), aged AS (
  SELECT i.account_code, ac.account_tier, x.trade_zone, x.balance, x.has_agent, x.delivered_date,
         CASE WHEN DATE '2026-06-30' - i.issued_date <= coalesce(ac.credit_days, 0) THEN 'Current'
              WHEN DATE '2026-06-30' - i.issued_date <= 90 THEN 'Up to 90 days'
              WHEN DATE '2026-06-30' - i.issued_date <= 365 THEN 'Up to a year' ELSE 'Over a year' END AS age_band
  FROM invoices i
  JOIN balances x ON x.invoice_number = i.invoice_number
  LEFT JOIN accounts ac ON ac.account_code = i.account_code
  WHERE i.issued_date <= DATE '2026-06-30' AND coalesce(i.paid_date, DATE '9999-12-31') > DATE '2026-06-30'
)
SELECT age_band, account_tier, trade_zone, grouping(account_tier, trade_zone) AS subtotal_level,
       count(*) AS invoice_count, count(DISTINCT account_code) AS debtor_count, sum(balance) AS balance,
       sum(balance) FILTER (WHERE delivered_date IS NULL OR has_agent) AS doubtful_balance
FROM aged
GROUP BY GROUPING SETS ((age_band, account_tier), (age_band, trade_zone), (age_band))
