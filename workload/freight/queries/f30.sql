-- Service by the revenue decile of bookings (7 tables, ntile and a running total over all rows, a LATERAL aggregate).
WITH booking_totals AS (
  SELECT s.office_code, s.booking_number, sum(r.revenue) AS revenue,
         count(*) FILTER (WHERE EXISTS (
           SELECT 1 FROM legs l
           JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
           WHERE l.tracking_number = s.tracking_number AND m.delay_cause IS NOT NULL)) AS delayed_count
  FROM shipments s
  CROSS JOIN LATERAL (SELECT sum(c.amount) AS revenue FROM charges c
                      JOIN invoices i ON i.invoice_number = c.invoice_number
                      WHERE c.tracking_number = s.tracking_number AND i.invoice_status = 'Paid') r
  WHERE s.ship_date >= DATE '2025-01-01' AND r.revenue > 0
  GROUP BY 1, 2
), ranked AS (
  SELECT t.*, ntile(10) OVER by_revenue AS decile, sum(revenue) OVER by_revenue AS running_revenue
  FROM booking_totals t
  WINDOW by_revenue AS (ORDER BY revenue DESC, booking_number, office_code)
)
SELECT r.decile, ac.account_tier, count(*) AS booking_count, sum(r.revenue) AS revenue, sum(b.quoted_amount) AS quoted_amount,
       sum(r.delayed_count) AS delayed_count, max(r.running_revenue) AS running_revenue
FROM ranked r
JOIN bookings b ON b.office_code = r.office_code AND b.booking_number = r.booking_number
LEFT JOIN accounts ac ON ac.account_code = b.account_code
GROUP BY 1, 2
ORDER BY 1, 2
