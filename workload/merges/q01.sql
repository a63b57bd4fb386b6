SELECT region, country, channel, mechanic,
       sum(line_count)::BIGINT AS line_count, sum(revenue) AS revenue, sum(discount) AS discount
FROM partials GROUP BY ALL ORDER BY revenue DESC
