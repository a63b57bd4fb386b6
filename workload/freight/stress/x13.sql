-- Revenue deciles of shipments (a window without partitions over many groups).
SELECT decile, service_level, count(*) AS shipment_count, sum(revenue) AS revenue
FROM (SELECT s.service_level, sum(c.amount) AS revenue, ntile(10) OVER (ORDER BY sum(c.amount), s.tracking_number) AS decile
      FROM charges c JOIN shipments s ON s.tracking_number = c.tracking_number GROUP BY s.tracking_number, s.service_level) r
GROUP BY 1, 2
