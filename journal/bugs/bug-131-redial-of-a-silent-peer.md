# Bug 131: each query waited 30 s for a path that only accepts connections

**Found by** the history tester (a model).

**Symptom.** While a proxy between two workers accepted connections and forwarded nothing, the first join restarted
after 10 s and each later one after 30 s. The documents promise 11 s.

**Cause.** A session without a connection is not probed, and a handshake may take 30 s.

**Fix.** The handshake with a peer whose last session failed its probes gets only the probe timeout, 8 s. Shortening all
handshakes was rejected, because a cold mesh of hundreds of workers needs the time.

**Test.** `SilentPeerTest`.
