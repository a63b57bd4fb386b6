-- The three largest lines of each product.
SELECT count(*) AS line_count, sum(net_amount) AS amount, sum(basket_id) AS basket_sum
FROM (SELECT basket_id, net_amount,
             row_number() OVER (PARTITION BY product_id ORDER BY net_amount DESC, basket_id, line_number) AS amount_rank
      FROM sales) w
WHERE amount_rank <= 3
