# Bug 3623: `allow-login` gave an internal message during a start

**Found by** an independent tester (a model).

**Symptom.** While the coordinator was starting, `trivet allow-login` failed with "no handler for session.get_user_id".

**Cause.** A node listens before it registers its handlers, and the command printed the transport's refusal.

**Fix.** The command says that the coordinator is still starting, and to run it again.

**Test.** None; only the message changed.
