SELECT store_format, department, display_location, tier, channel,
       sum(line_count)::BIGINT AS line_count, sum(revenue) AS revenue, max(peak_waste) AS peak_waste
FROM partials GROUP BY ALL ORDER BY revenue DESC
