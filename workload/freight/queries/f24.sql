-- Days between the milestones of the shipments of 2026 (6 tables, a UNION of four event sources, lead, percentiles).
WITH events AS (
  SELECT s.tracking_number, b.booked_date AS event_date, '1 Booked' AS milestone
  FROM shipments s
  JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
  UNION
  SELECT l.tracking_number, m.departure_date, '2 Departed'
  FROM legs l
  JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
  UNION
  SELECT tracking_number, delivered_date, '3 Delivered' FROM shipments
  UNION
  SELECT c.tracking_number, i.paid_date, '4 Paid'
  FROM charges c
  JOIN invoices i ON i.invoice_number = c.invoice_number
), steps AS (
  SELECT tracking_number, milestone, lead(milestone) OVER timeline AS next_milestone,
         lead(event_date) OVER timeline - event_date AS day_count
  FROM events
  WHERE event_date >= DATE '2025-12-01'
  WINDOW timeline AS (PARTITION BY tracking_number ORDER BY event_date, milestone)
)
SELECT s.service_level, cm.is_hazardous, p.milestone, p.next_milestone, count(*) AS step_count,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY p.day_count) AS p90_days
FROM steps p
JOIN shipments s ON s.tracking_number = p.tracking_number
JOIN commodities cm ON cm.tariff_code = s.tariff_code
WHERE s.ship_date >= DATE '2026-01-01' AND p.next_milestone IS NOT NULL
GROUP BY 1, 2, 3, 4
