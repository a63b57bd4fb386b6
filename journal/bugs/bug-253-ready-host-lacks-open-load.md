# Bug 253: a returned host was `ready` without a copy of an open load

**Found by** the tester of the operator's fixes (a model).

**Symptom.** A transaction inserted while one of two hosts was down. That host returned, the other stopped, and `COMMIT`
gave 53000. No acknowledged row was lost.

**Cause.** Both copies were substitutes on one host, and repair restored an open load only in place.

**Fix.** Repair also moves the sections of loads that are in no table, to a second host or to a substitute
(`PinnedRepairPlan`). It sends the new map to the coordinators, and the target is `catching_up` until they have it. The
commit confirms those copies, and a read finds them as in bug 260. Rows that are not sealed cannot be copied, so the
returned host stays `catching_up` until such a load is sealed.

**Cost.** A third copy until the transaction ends. A `COPY` that began while a host was down delays that host's `ready`
for as long as it runs. One new message between coordinators.

**Test.** `OpenLoadHostRestartTest`.
