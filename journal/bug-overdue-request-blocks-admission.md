# Overdue requests of slow phones make every cell refuse

State: open

An independent model tester (core) found it on real processes. A few nearly due or overdue requests of phones with slow or cut origin links can make every cell refuse requests as `Overloaded`, beside idle origins.

**Cause.** `get_origin_time_s` books such a request's whole remainder in every 2 s.

**Attempts.** A draft that serves overdue requests last was never compiled, and also demoted hash fetches. A change of admission alone lets recovered links make new requests late.

**Test.** None in the repository.
