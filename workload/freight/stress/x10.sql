-- The position of each leg on its manifest (a window over a hot composite key, ordered by a string).
SELECT least(l.position, 10) AS position, m.delay_cause, count(*) AS leg_count, sum(l.leg_cost) AS total_cost
FROM (SELECT carrier_code, manifest_number, leg_cost, row_number() OVER (PARTITION BY carrier_code, manifest_number ORDER BY tracking_number, leg_id) AS position FROM legs) l
LEFT JOIN manifests m ON m.carrier_code = l.carrier_code AND m.manifest_number = l.manifest_number
GROUP BY 1, 2
