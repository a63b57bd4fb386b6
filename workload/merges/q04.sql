SELECT department, mechanic, channel,
       sum(basket_count)::BIGINT AS basket_count, sum(attached_revenue) AS attached_revenue
FROM partials GROUP BY ALL ORDER BY attached_revenue DESC
