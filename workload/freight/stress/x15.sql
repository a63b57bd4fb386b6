-- Each leg's share of its manifest's weight (a total over a hot composite key, between joins).
WITH shares AS (
  SELECT l.carrier_code, l.manifest_number, s.office_code, s.booking_number, s.weight_kg, sum(s.weight_kg) OVER (PARTITION BY l.carrier_code, l.manifest_number) AS manifest_weight_kg
  FROM legs l JOIN shipments s USING (tracking_number))
SELECT b.sales_channel, m.delay_cause, count(*) FILTER (WHERE 2 * x.weight_kg > x.manifest_weight_kg) AS majority_count
FROM shares x JOIN manifests m USING (carrier_code, manifest_number) JOIN bookings b USING (office_code, booking_number)
GROUP BY 1, 2
