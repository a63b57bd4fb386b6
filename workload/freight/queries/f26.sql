-- Late shipments that earned less than they cost (7 tables, correlated scalar subqueries over large joins).
SELECT b.sales_channel, a.country_code, count(*) AS shipment_count, sum(x.total_cost - x.paid_amount) AS loss,
       max(x.delay_hours) AS worst_delay_hours
FROM (SELECT s.office_code, s.booking_number, s.address_code,
             (SELECT coalesce(sum(c.amount), 0) FROM charges c
              JOIN invoices i ON i.invoice_number = c.invoice_number
              WHERE c.tracking_number = s.tracking_number AND i.paid_date <= s.delivered_date + 45) AS paid_amount,
             (SELECT sum(l.leg_cost) FROM legs l WHERE l.tracking_number = s.tracking_number) AS total_cost,
             (SELECT max(m.delay_hours) FROM legs l
              JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
              WHERE l.tracking_number = s.tracking_number) AS delay_hours
      FROM shipments s
      WHERE s.delivered_date > s.ship_date + s.promised_days) x
JOIN bookings b ON b.office_code = x.office_code AND b.booking_number = x.booking_number
LEFT JOIN addresses a ON a.address_code = x.address_code
WHERE x.total_cost > x.paid_amount
GROUP BY 1, 2
