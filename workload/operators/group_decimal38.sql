-- Groups by a 38-digit decimal key.
SELECT count(*) AS group_count, max(units) AS peak_units
FROM (SELECT lot_id::DECIMAL(19,0) * 1000000000000000000 AS wide_key, sum(quantity) AS units
      FROM sales GROUP BY 1) g
