-- A full outer join with unmatched rows on both sides.
SELECT count(*) AS row_count, count(s.basket_id) AS line_count, count(l.lot_id) AS lot_count
FROM sales s FULL JOIN (SELECT * FROM lots WHERE unit_cost > 2) l ON l.lot_id = s.lot_id
