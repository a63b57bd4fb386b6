-- Each subquery reads the previous one. User 1 has a duplicate first event, and user 2 stops early.
CREATE TABLE funnel_events AS SELECT u AS user_id, i AS step, 10 * i + u AS at FROM generate_series(1, 2) u, generate_series(0, 12) i WHERE u = 1 OR i < 8;
INSERT INTO funnel_events VALUES (1, 0, 1), (NULL, 0, NULL);
SELECT s0.user_id, s7.at, s10.at FROM funnel_events s0
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 1 AND at > s0.at) s1
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 2 AND at > s1.at) s2
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 3 AND at > s2.at) s3
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 4 AND at > s3.at) s4
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 5 AND at > s4.at) s5
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 6 AND at > s5.at) s6
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 7 AND at > s6.at) s7
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 8 AND at > s7.at) s8
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 9 AND at > s8.at) s9
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 10 AND at > s9.at) s10
WHERE s0.step = 0;
--> 1|71|101
--> 1|71|101
--> 2|72|NULL
--> NULL|NULL|NULL
SELECT s0.user_id, t.*, (SELECT count(1) FROM funnel_events WHERE at > s7.at) FROM funnel_events s0
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 1 AND at > s0.at) s1
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 2 AND at > s1.at) s2
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 3 AND at > s2.at) s3
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 4 AND at > s3.at) s4
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 5 AND at > s4.at) s5
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 6 AND at > s5.at) s6
  CROSS JOIN LATERAL (SELECT min(at) AS at FROM funnel_events WHERE user_id = s0.user_id AND step = 7 AND at > s6.at) s7
  LEFT JOIN LATERAL (SELECT count(*) + 1 AS n, count(*) FILTER (WHERE step IS NULL OR step > 10) AS late, sum(coalesce(step, 5)), count(DISTINCT step % 2),
    string_agg(step::text, ',' ORDER BY -at) FROM funnel_events WHERE user_id = s0.user_id AND at > s7.at) t ON true
WHERE s0.step = 0;
--> 1|6|2|50|2|12,11,10,9,8|6
--> 1|6|2|50|2|12,11,10,9,8|6
--> 2|1|0|NULL|0|NULL|5
--> NULL|1|0|NULL|0|NULL|0
-- Subqueries that cannot fail guard a later operand of OR.
SELECT count(*) FROM funnel_events a WHERE a.step IN (SELECT step FROM funnel_events WHERE step = 5)
  OR a.step IN (SELECT step FROM funnel_events WHERE step = 4)
  OR a.step IN (SELECT step FROM funnel_events WHERE step = 3)
  OR a.step IN (SELECT step FROM funnel_events WHERE step = 2)
  OR a.step IN (SELECT step FROM funnel_events WHERE step = 1)
  OR a.step IN (SELECT step FROM funnel_events WHERE step = 0)
  OR EXISTS (SELECT FROM funnel_events b WHERE b.step = 100 / a.step);
--> 19
DROP TABLE funnel_events;
