# Bug 26: a window ignored a sorted subquery's order among peers

**Found by** the SQL tester (a model).

**Symptom.** Over `(SELECT * FROM sales ORDER BY day, id)`, `last_value(id) OVER (ORDER BY day)` gave 3 for 9.
`nth_value` and `string_agg` were wrong too, as was `first_value` in any `RANGE` or `GROUPS` frame but the default.

**Cause.** `WindowPlanner` appended the subquery's keys to the window's order only for calls that ignore groups of peers,
because more keys would divide those groups. The other calls read their peers in any order.

**Fix.** A frame has a `tieKeyCount`: the window sorts by all keys, and finds peers by all but those last ones. The count
is in the frame, which every rewrite copies whole. A field of the window node was rejected, because each of the 15 places
that rebuild one could have dropped it silently. The split of a large partition into ranges does not take such calls, so
they run on one lane for each partition.

**Test.** `sorted_peers.sql`, whose expected rows are PostgreSQL's.
