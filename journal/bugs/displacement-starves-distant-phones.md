# A replica at its file limit can starve distant phones

**Found by** a run of `crowd` with 100,000 phones on five replicas with 20,000 files each. All phones ran during the fill.

After five minutes, about 280 phones were not enrolled, and logged `tls handshake eof`.

**Probable cause**, from reading the code. Displaced phones returned at about 700 a second on each replica. Their handshakes and the closing connections used up the 4% of
free descriptors. The listener then evicts handshakes that are older than 2 s, which those of the 1% of phones with a round trip above 1 s always are.

**State.** Open, but much less likely. A replica now keeps a quarter of its descriptors free outside a live match, and within one unless sharers and planned phones need them
([replica-load.md](../replica-load.md#files)). A listener that waits for a displacement instead of evicting a handshake would remove the cause. `handshake_of_a_distant_phone_outlasts_a_shortage_that_handshakes_have_not_caused` in xorcast-net is expected to fail.
