SELECT region, age_band, sum(basket_count)::BIGINT AS basket_count, sum(line_count)::BIGINT AS line_count
FROM partials GROUP BY ALL ORDER BY basket_count DESC
