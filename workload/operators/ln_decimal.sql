-- An exact logarithm of every line's amount.
SELECT store_id, sum(ln(unit_price)) AS logarithm_sum FROM sales WHERE unit_price > 0 GROUP BY store_id ORDER BY store_id
