-- Transfers between transport modes (9 tables, a self-join with an inequality).
SELECT c1.transport_mode AS inbound_mode, c2.transport_mode AS outbound_mode, h.hub_type, a.address_type,
       count(*) AS transfer_count, sum(m1.delay_hours + m2.delay_hours) AS delay_hours, sum(s.weight_kg) AS weight_kg,
       count(*) FILTER (WHERE m1.remarks = m2.remarks OR l1.handling_notes = l2.handling_notes) AS same_note_count
FROM legs l1
JOIN legs l2 ON l2.tracking_number = l1.tracking_number AND l2.leg_id > l1.leg_id
JOIN manifests m1 ON (m1.carrier_code, m1.manifest_number) = (l1.carrier_code, l1.manifest_number)
JOIN manifests m2 ON m2.carrier_code = l2.carrier_code AND m2.manifest_number = l2.manifest_number
JOIN carriers c1 ON c1.carrier_code = m1.carrier_code
JOIN carriers c2 ON c2.carrier_code = m2.carrier_code
JOIN hubs h ON h.hub_code = m1.destination_hub
JOIN shipments s ON s.tracking_number = l1.tracking_number
LEFT JOIN addresses a ON a.address_code = s.address_code
GROUP BY 1, 2, 3, 4
