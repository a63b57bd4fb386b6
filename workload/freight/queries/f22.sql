-- Retention of consignees by the quarter of their first shipment (6 tables, a large CTE read twice).
WITH activity AS (
  SELECT s.address_code, CAST(date_trunc('quarter', b.booked_date) AS DATE) AS active_quarter, sum(c.amount) AS revenue
  FROM shipments s
  JOIN bookings b ON b.office_code = s.office_code AND b.booking_number = s.booking_number
  JOIN commodities cm ON cm.tariff_code = s.tariff_code
  LEFT JOIN charges c ON c.tracking_number = s.tracking_number AND c.charge_type <> 'Duty'
  WHERE b.sales_channel <> 'Counter' AND NOT cm.is_hazardous
  GROUP BY 1, 2
), cohorts AS (
  SELECT address_code, min(active_quarter) AS first_quarter FROM activity GROUP BY 1
)
SELECT co.trade_zone, k.first_quarter, v.active_quarter, count(DISTINCT v.address_code) AS consignee_count,
       sum(v.revenue) AS revenue,
       first_value(count(DISTINCT v.address_code))
         OVER (PARTITION BY co.trade_zone, k.first_quarter ORDER BY v.active_quarter) AS cohort_size
FROM activity v
JOIN cohorts k ON k.address_code = v.address_code
JOIN addresses a ON a.address_code = v.address_code
JOIN countries co ON co.country_code = a.country_code
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3
