-- Percentiles of the days from shipping to payment (7 tables, ordered-set aggregates).
SELECT ac.account_tier, co.trade_zone, cm.is_hazardous, count(DISTINCT i.invoice_number) AS invoice_count,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY i.paid_date - s.ship_date) AS median_days,
       percentile_disc(0.75) WITHIN GROUP (ORDER BY c.amount) AS upper_quartile_amount
FROM charges c
JOIN invoices i ON i.invoice_number = c.invoice_number
JOIN accounts ac ON ac.account_code = i.account_code
JOIN shipments s ON s.tracking_number = c.tracking_number
JOIN addresses a ON a.address_code = s.address_code
JOIN countries co ON co.country_code = a.country_code
JOIN commodities cm ON cm.tariff_code = s.tariff_code
WHERE i.invoice_status = 'Paid' AND c.charge_type IN ('Freight', 'Duty')
GROUP BY 1, 2, 3
