-- Reconciliation of the costs and revenue of 2025 (7 tables, FULL JOIN of aggregates).
WITH reconciled AS (
  SELECT coalesce(r.tracking_number, x.tracking_number) AS tracking_number, r.revenue, x.total_cost
  FROM (SELECT c.tracking_number, sum(c.amount) AS revenue FROM charges c
        JOIN invoices i ON i.invoice_number = c.invoice_number
        WHERE i.invoice_number LIKE 'INV-2025-%' GROUP BY 1) r
  FULL JOIN (SELECT l.tracking_number, sum(l.leg_cost) AS total_cost FROM legs l
             JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
             WHERE m.departure_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31' GROUP BY 1) x
    ON x.tracking_number = r.tracking_number
)
SELECT CASE WHEN r.revenue IS NULL THEN 'Cost only' WHEN r.total_cost IS NULL THEN 'Revenue only' ELSE 'Matched' END AS outcome,
       b.office_code, cm.commodity_group, count(*) AS shipment_count, sum(r.revenue) AS revenue, sum(r.total_cost) AS total_cost
FROM reconciled r
LEFT JOIN shipments s ON s.tracking_number = r.tracking_number
LEFT JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
LEFT JOIN commodities cm ON cm.tariff_code = s.tariff_code
GROUP BY 1, 2, 3
