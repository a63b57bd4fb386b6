-- At scale factor 125, the runtime filter of the scan of sales s has over 50M keys.
SELECT count(*) AS line_count, sum(s.net_amount + s.tax_amount) AS revenue, max(s.lot_id) AS last_lot
FROM sales s
WHERE (s.store_id, s.product_id, s.scan_time) IN (
  SELECT store_id, product_id, scan_time FROM sales WHERE scan_method = 'Keyed' AND line_number <= 5)
