-- Key figures, each a scalar subquery.
SELECT (SELECT sum(net_amount) FROM sales) AS revenue, (SELECT sum(net_amount) FROM sales WHERE promotion_id IS NOT NULL) AS promoted,
       (SELECT sum(net_amount) FROM sales WHERE quantity > 2) AS bulk, (SELECT max(net_amount) FROM sales) AS largest,
       (SELECT count(DISTINCT lot_id) FROM sales) AS lot_count
