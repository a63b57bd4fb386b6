-- Joins on a 38-digit decimal key.
SELECT count(*) AS line_count, sum(l.unit_cost) AS cost
FROM (SELECT lot_id::DECIMAL(19,0) * 1000000000000000000 AS wide_key FROM sales) s
JOIN (SELECT lot_id::DECIMAL(19,0) * 1000000000000000000 AS wide_key, unit_cost FROM lots) l USING (wide_key)
