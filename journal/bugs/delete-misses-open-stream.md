# A `DELETE` did not release a stream whose response was open

State: fixed

It was a lead. The gateway answered 204, and the download continued. If the page then opened three more streams, the gateway pinned the deleted one for 30 minutes.

**Cause.** `DELETE` released only the pins that the gateway had already taken over.

**Fix.** It also ends the stream's open response. The gateway takes over a pin under the same lock.

**Cost.** A client gets no further events of a stream that it has deleted.

**Test.** In xorcast-phone, `delete_releases_a_stream_whose_response_is_still_open`.
