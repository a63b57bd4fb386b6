-- Ranks all baskets, without PARTITION BY.
SELECT max(time_rank) AS last_rank, sum(time_rank * line_count) AS weighted_rank
FROM (SELECT line_count, rank() OVER (ORDER BY checkout_time) AS time_rank FROM baskets) w
