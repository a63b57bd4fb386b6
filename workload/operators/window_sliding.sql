-- A moving sum and a lag over all rows, in large partitions.
SELECT max(moving_amount) AS peak_amount, sum(previous_quantity) AS units
FROM (SELECT sum(net_amount) OVER (by_time ROWS 100 PRECEDING) AS moving_amount,
             lag(quantity) OVER by_time AS previous_quantity
      FROM sales WINDOW by_time AS (PARTITION BY product_id ORDER BY basket_id, line_number)) w
