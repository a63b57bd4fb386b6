# Bug 471: a failed lookup replaced a known address

**Found by** the clients tester (a model), as a lead.

**Symptom.** By reading: if the name server was down while a worker was admitted, nodes could not dial their peers until
it returned.

**Cause.** `Transport.setAddress` also stored an unresolved address.

**Fix.** It keeps the last address of the same name and port.

**Test.** `UnresolvedAddressTest` fails without the fix.
