-- The commonest itineraries to each country (6 tables, an ordered string_agg for each shipment, dense_rank).
WITH itineraries AS (
  SELECT l.tracking_number, sum(l.leg_cost) AS total_cost,
         string_agg(ca.transport_mode || ' to ' || coalesce(h.country_code, 'unknown'), ', ' ORDER BY l.leg_id) AS itinerary
  FROM legs l
  JOIN carriers ca ON ca.carrier_code = l.carrier_code
  LEFT JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
  LEFT JOIN hubs h ON h.hub_code = m.destination_hub
  WHERE l.loaded_date >= DATE '2025-07-01'
  GROUP BY 1
), ranked AS (
  SELECT a.country_code, r.itinerary, count(*) AS shipment_count, sum(r.total_cost) AS total_cost,
         avg(s.delivered_date - s.ship_date) AS mean_days,
         dense_rank() OVER (PARTITION BY a.country_code ORDER BY count(*) DESC) AS itinerary_rank
  FROM itineraries r
  JOIN shipments s ON s.tracking_number = r.tracking_number
  JOIN addresses a ON a.address_code = s.address_code
  GROUP BY 1, 2
)
SELECT * FROM ranked WHERE itinerary_rank <= 20 ORDER BY country_code, itinerary_rank
