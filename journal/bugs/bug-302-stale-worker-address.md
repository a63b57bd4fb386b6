# Bug 302: a late message could restore a worker's previous address

**Found by** a model-labelled review, as a lead without a script.

**Symptom.** By reading: peers would dial the previous address of a moved worker until the next admission. It was not
reproduced on real processes.

**Cause.** Each coordinator sent `SetAddresses` once for each admission, and the last message won.

**Fix.** A coordinator that sees an address change repeats its list in each heartbeat interval for six failure timeouts,
by when no other lists the old process. A version was rejected: it would need a quorum, or depend on the hosts' clocks.

**Ruled out.** A stale `Placement.Node.host`: no connection uses it, and the leader updates it once all members without
substitutes are up ([bug 99](bug-099-both-replicas-on-one-host.md)).

**Test.** `AddressChangeTest`. It fails without the fix. Its worker retries a heartbeat, as a real one does: a
failed dial of the previous process also ends the new one's session. That costs one reconnection, like any broken socket.
