SELECT region, department, display_location,
       sum(shelf_weeks)::BIGINT AS shelf_weeks, sum(selling_weeks)::BIGINT AS selling_weeks,
       sum(revenue) AS revenue, sum(waste_value) AS waste_value
FROM partials GROUP BY ALL ORDER BY waste_value DESC
