-- Margin of each shipment, by account tier and commodity (7 tables, two large aggregates under outer joins).
WITH billed AS (
  SELECT c.tracking_number, sum(c.amount) AS revenue
  FROM charges c
  JOIN invoices i ON i.invoice_number = c.invoice_number
  WHERE i.invoice_status <> 'Disputed'
  GROUP BY 1
), moved AS (
  SELECT tracking_number, sum(leg_cost) AS total_cost FROM legs GROUP BY 1
)
SELECT coalesce(ac.account_tier, 'Cash') AS account_tier, cm.commodity_group, s.service_level, count(*) AS shipment_count,
       sum(coalesce(r.revenue, 0) - coalesce(mv.total_cost, 0)) AS margin,
       count(*) FILTER (WHERE mv.total_cost > coalesce(r.revenue, 0)) AS loss_count
FROM shipments s
JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
JOIN commodities cm ON cm.tariff_code = s.tariff_code
LEFT JOIN accounts ac ON ac.account_code = b.account_code
LEFT JOIN billed r ON r.tracking_number = s.tracking_number
LEFT JOIN moved mv ON mv.tracking_number = s.tracking_number
GROUP BY 1, 2, 3
