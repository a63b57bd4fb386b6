-- A NULL-aware anti join.
SELECT count(*) AS line_count FROM sales WHERE lot_id NOT IN (SELECT lot_id FROM lots WHERE unit_cost > 2)
