-- At scale factor 125 on two workers, each builds a join table of over 600M rows and 4 GB.
SELECT count(*) AS pair_count, sum(a.quantity * b.quantity) AS units
FROM sales a JOIN sales b ON b.basket_id + 1 = a.basket_id - 1 AND b.line_number = a.line_number
